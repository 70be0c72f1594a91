# A faint source that a first shower hides never alarmed (partly fixed)

**Found by** the `weather-delay` campaign: 9% of such sources had no alarm in 4 hours.

**Cause.** After the rain, the dry comparison needed 12 nats more than any other test. On 52 fresh sites without a source,
its highest statistic was 10.9 nats, against a threshold of 33.8. The 26 closest episodes of `dry-comparison.md` stayed 8 nats below it.

**Fix.** The allowance is 6 nats. Of 64 sources on `harbor`, 15 were missed: 10 in blind cells and 5 in slow ones. Three of those five now alarm, after
2.6 to 3.1 hours, and so does that of seed 3430020. Those seeds chose the value, and the false alarm rate was not measured again at the gate's size.

**The oracle** knows the source, has no rain, and compares the half hour before the shower with the fourth hour. Only the detectors' drift, of 0.8 to 1.5%,
remains. These are its nats for the five misses among 48 other sources. An alarm needs 21, and a search for the position costs about 6.

| Seed | Highest excess (cps) | Nats | Without the highest detector | Now |
|---|---|---|---|---|
| 3430012 | 0.7 | 2.6 | 1.7 | No test can find it |
| 3430012 | 2.0 | 17 | 9.0 | The same |
| 3430044 | 9.0 | 359 | 0.6 | No test can tell it from a faulty detector |
| 3430020 | 2.4 | 169 | 113 | Alarms |
| 3430036 | 1.5 | 49 | 31 | Open: the engine has 21 nats, and its region is `undecided` |

In 3430036 the statistic peaks at 23 nats, 5 below the threshold, and then falls with the drift. Only an allowance of 1 nat or less would alarm.
A departed obstruction fits the same counts within 2 nats.

**Tests.** `tests/known_issues/test_open_engine.py`, with an expected failure for the last row.
