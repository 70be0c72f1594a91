# Recorded counts that are piped into `detector` are sent as Actual (open)

- **Found by:** the design of the [exercise mark](exercise-mark.md).
- **Symptom:** Their alarms have the CAP status `Actual`.
- **Cause:** At one line a second, the input is the same as a counter's.
- **State:** No fix is possible in `detector`, and none was attempted. The README states the limit.
- **Test:** None.
