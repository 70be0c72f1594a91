# Coordinates in feet were read as meters

- **Found by:** an independent check of the operator's tools. 2287582 has it too.
- **Symptom:** `--column x_m="Easting (ft)"` made the site 3.28 times too large, with no note. A source of 10 cps was 155 cps and 165 m off.
- **Cause:** Only the height and the efficiency took the unit in their header. They missed `(in)`, `(foot)` and `PoleHeightFt`.
- **Fix:** `x_m` and `y_m` are converted too, with a note. `x` and `y` have the unit of their `--crs`, so another stated unit is refused if that is meters.
- **Cost:** The next revision of a plan that was made from such a file moves its detectors.
- **Test:** `tests/planning/test_unknown_statements.py`.
