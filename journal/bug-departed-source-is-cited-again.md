# An alarm keeps a departed source's estimate, but cites later readings (open)

- **Found by:** an independent tester of the operator's tools, in one data set.
- **Symptom:** 40 cps stood for 100 s, 28 m beyond the site's edge, and left as a stack beside it did. The incident was still in alarm 1,030 s later.
  Its alarms gave 30 cps and a statistic of 0 for readings from after the departure, and `audit` disputed them.
- **Cause:** The track was taken to be moving. Its course rested, and gave no fit, so the last branch of `Tracker._advance` settled it with the earlier
  estimate and the newest readings. That the stack's departure sustained the course is likely, but was not traced.
- **Fix:** None was tried.
- **Test:** `tests/known_issues/test_open_departed_source.py`, an expected failure.
