# Counters that began to read low in an outage raised a false alarm in rain (partly fixed)

**Found by** an independent check of the core, in 3 of 3 live runs: counters at 0.3 times their rate around an outage of 200 s.

**Cause.** Low readings stayed in the fit, where they lowered a level, a rain response or the field. Normal readings were then a rise.

| How they got in | Fix |
|---|---|
| Late readings withdrew every `low` quarantine, and the next one began only 64 s back. | One that a stored page of the counter confirms is not withdrawn. |
| The counter's own late readings preceded its quarantine. | A CUSUM over them moves its start back before they are tested. |
| The quarantine waits for the page's end. After a gap the field may have any shape, so it fitted the low counters. | A review omits the newest readings of a counter that is significantly below half of its level. |

**Result.** With up to 24 low counters of 100 and random backfills, the first two fixes lowered the runs that alarm from 11 to 0 of 48.
With 15 that all fail within the outage, 8 of 32 alarmed before, 4 with those two fixes, and 1 of 64 with all three.

**Not traced.** In that run, three low counters had no quarantine when it alarmed. Probably the rain had lifted them above half of their dry level.
In 0.5.0 that run raises no alarm, nor does any of 100 fresh seeds from 5900000 (under 3% with 95% confidence). No fix was aimed at it.

**Test.** `tests/engine/test_low_after_outage.py`.
