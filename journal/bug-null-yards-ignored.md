# A yard column with NULL was ignored

- **Found by:** an independent check of the operator's tools. 2287582 has it too.
- **Symptom:** With `yes` and `NULL`, `plan` declared 0 of 12 yard detectors, and said that the column holds names.
- **Cause:** Markers of a missing value counted as names.
- **Fix:** They mean no yard, and count neither as a name nor against one.
- **Test:** `tests/planning/test_unknown_statements.py`.
