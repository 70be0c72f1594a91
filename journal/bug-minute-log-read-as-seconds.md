# A minute log was read from its last seconds

- **Found by:** an independent check of the operator's tools. 2287582 has it too.
- **Symptom:** With `CPS` and `CPM` in each minute's row, 59 of 60 seconds were discarded. A source of 5 cps was missed, and the whole site was blind.
- **Cause:** `cps` precedes `cpm` among the aliases, which is right for rows of a second.
- **Fix:** Rows a minute or more apart are refused if the two rates differ by more than rounding. `--column count=CPM` settles it.
- **Test:** `tests/planning/test_alternative_columns.py`.
