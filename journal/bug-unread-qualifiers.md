# Five statements were misread without a message

An independent check of the operator's tools found each as a suspicion.

| Symptom | Cause | Fix |
|---|---|---|
| Rows from `00:00:00` to `00:00:09` every 10 s had rates 11% too high | An end was always exclusive | Rows that end 1 s before the next starts are refused until `--column end_time=` ignores or names the column |
| A `live_time` of 0.998 in rows of 10 s made rates 10 times too high | A number without a unit was always seconds | Refused until the header has a unit, or `--column live_time=` ignores or names the column |
| Feet in a site's `units` or `height_unit` column were metres, and `S` or `W` in `NS` or `EW` were north and east | Those columns were ignored | A cell that would change its number is refused |
| `export --from 20270110` exported everything | Digits were always seconds | Digits that are also a date are refused |
| The zone in `Time (Eastern)` was dropped without a note | Unknown text in brackets was taken for a unit | An informal zone or a zone's city is an unrecognized zone: one is reported, and two are refused |

- **Cost:** A logger that really pauses for 1 s between rows, or samples under 1 s of a longer step, needs the option.
- **Limit:** The first two checks need 9 rows of the first detector in one block. A wide table's `ID live time` columns are always seconds.
- **Tests:** `tests/planning/test_unknown_statements.py`, and the refused options in `tests/runtime/test_export.py`.
