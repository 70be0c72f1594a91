# Periodic interference in adjacent counters passes for a source (open)

**Found by** the developer of [the search for pulses](bug-pulses-taken-for-bursts.md). The developer of its test found the alarms.

**How it showed.** Three or four adjacent counters each gain 5, 6 or 10 cps for 10 s a minute. Within 20 minutes, 44 of 72 synthetic sites
have an `unverified` item, and 5 alarm. The test's sites have neither without the interference. Its two alarms also show through `gammamesh replay`.

| Result | After | Cause |
|---|---|---|
| An item of the pulse search | 435 s or more | `_review_pulses` lets a source trail the other shapes, a faulty group included, by `MAX_LEAD_NATS`. |
| An item of open cells | About 15 minutes | The counts do not exclude a source in the cells around those counters. |
| An alarm | Varies | Not traced. |

**Fix.** None was tried.

**Test.** `test_periodic_interference_in_adjacent_counters_is_no_source` in `tests/engine/test_pulses.py` has an expected failure for each row.
