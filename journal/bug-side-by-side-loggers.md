# Loggers side by side got the first one's times

- **Found by:** an independent check of the operator's tools. 2287582 has it too.
- **Symptom:** Under `Time (gate-1),gate-1,Time (gate-2),gate-2`, with starts up to 9 minutes apart, `replay` missed a source of 8 cps.
- **Cause:** One time column was chosen for all detectors, and the others were not looked at.
- **Fix:** A time column among a wide table's detectors must have the same cells as the one that is read, or the file is refused.
- **Cost:** Columns that jitter puts in different seconds are refused too, until `--column timestamp=NAME` confirms one.
- **Test:** `tests/planning/test_alternative_columns.py`.
