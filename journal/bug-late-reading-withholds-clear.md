# One late reading withholds `clear` for over half a minute

**Found by** an independent comparison of 0.4.0 and 0.5.0 on real processes.

**How it showed.** A quiet site at 2% loss was `clear` for 84 to 90% of its region-seconds, against 99% in a replay. After one node of three had been
down for 35 s, every region had the cause `outage` for 61 to 200 s.

**Cause.** A page with a late reading counted as being filled while it lacked any reading, and every page lacks some for good. A page that is
being filled withholds `clear` for 32 s more. After a node's loss, single readings of the region and of its halo arrive late for two minutes.

**Fix.** Only a hole starts that wait: adjacent detectors of the region that lack the same consecutive seconds. A page that was just tested also waits
for a halo that lacks over a fifth of its readings. Once the wait has started, it lasts until the page is full or the backfill pauses, as before.

**What failed.**

| Option | Result |
|---|---|
| A page with 80% of its readings is filled, as in 0.4.0 | Rejected on paper: the other 20% can be the detectors around a source. |
| Any block of 8 missing readings is a hole, also of one detector or of the halo | `outage` for 93 to 115 of 140 s after a node's loss. That loss costs one detector 10 to 25 s, and the halo whole seconds. |
| The wait ends with the last hole | The page was tested before its last, scattered detectors had delivered, and 300 cps were listed as 31. |
| Seconds that the whole region lacks are no hole in a page's first test, as before | Scattered losses had always made such a page wait, so this would have scored a backlog in parts. |
| A detector that has been silent for 16 s is not awaited | It was about to deliver, and a source got a second id (`false-clear` 2001136). Only up to four that have been silent for 640 s count as dead now. |

**Cost.** A source that only one detector's missing run would show is found when that run arrives, and `clear` can stand until then. A run of 30 s still withholds it.

**Test.** `tests/engine/test_missing_readings.py`.
