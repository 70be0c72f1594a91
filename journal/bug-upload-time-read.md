# The time of an upload was read as that of its reading

- **Found by:** an independent check of the operator's tools. 2287582 has it too.
- **Symptom:** A database export had `measured_at` and `created_at`, up to 10 minutes later by logger. `replay` missed a source of 5 cps that stood for 2 minutes.
- **Cause:** `created_at` came first among the aliases.
- **Fix:** It comes after every other name of a time.
- **Limit:** The two columns are not compared, since an ordinary export has both. An upload time that is named `timestamp` is still read.
- **Test:** `tests/planning/test_alternative_columns.py`.
