# A sample number was read as the count

- **Found by:** an independent check of the operator's tools. 2287582 has it too.
- **Symptom:** Under `count,timestamp,cps`, with `count` 1, 2, 3 or constant, `replay` found no source and named the detectors as copies of each other.
- **Cause:** `count` precedes `cps` among the aliases, and the other was not looked at.
- **Fix:** The file is refused if 90% of one detector's steps in that column are equal, while another count column varies.
- **Test:** `tests/planning/test_alternative_columns.py`.
