# A varying sample count is read as counts, and lower-case zones are refused (open)

- **Found by:** an independent tester of the file readers' fixes.
- **Symptom:** Under `count,cps`, where `count` is 10 samples a row, or 9 to 10 for a third of the detectors, `replay` warned of repeated counts and found no source.
  A file whose times end with `(utc)` and `(cet)` is refused, with advice.
- **Cause:** Both follow from [bug-consistent-columns-refused.md](bug-consistent-columns-refused.md). A sample column must now be constant over all detectors,
  and a lower-case word in brackets is a remark, since `(est)` can mean estimated.
- **Attempt:** The earlier rules read these two files, but refused a log whose first detector was dead, and moved `(est)` rows by hours. That was worse.
- **Test:** `tests/planning/test_open_columns.py`, expected to fail.
