# A status line's number replaced a count

- **Found by:** an independent tester of the operator's tools. 2287582 has it too.
- **Symptom:** `ALARM THRESHOLD CPS: 500` or `Max 79 CPS`, just before a count, was archived for that second, 14 times of 14. The true count was discarded.
- **Cause:** Its text is that of a count with a flag, such as `ALARM CPS: 90`, and the first count of a second won.
- **Fix:** Up to four consecutive lines whose label is not the usual one are dated as status lines are. One that still gets a second is a count.
  In simulated streams with 20 ms of jitter, 0 of 600 such lines take a second, where all did, and flagged counts lose none.
- **Cost:** A flagged count is sent 0.6 s later.
- **Limit:** With 0.2 s of jitter, 3% of such lines still take a second, and 22% if one comes in every second. They fall halfway between two counts.
  No fix was tried for that.
- **Test:** Those with "a_labelled" in their names, in `tests/runtime/test_status_lines.py`. The one with that jitter is an expected failure.
