# `audit` disputes a correct alarm beside a source that it does not list

**Found by** an independent check of the operator's tools.

**How it showed.** Sources of 12 and 25 cps arrived together, 131 m apart, in two regions. The first was recomputed as 2.8 to 4.8 cps.

**Cause.** `engine/audit.py` subtracted only the decision's own sources, and took the other one's excess for a plane of rain.

**What failed.** The plane competes with one further point source, on a grid from 1.5 to 5 spacings away. At first that excused 11 of 15
lone alarms that had been moved by 70 m, so half of the logged strength had to remain. On fresh seeds, with 5 to 40 cps beside an unlisted
25 or 100 cps at 80 to 150 m:

| Alarm, 117 of each | Disputed now | With the attempt |
|---|---|---|
| As logged | 50 | 28 |
| Moved by 70 m | 107 | 115 |
| Strength tripled | 108 | 85 |

It confirms as many wrong strengths as it saves right alarms, so it was not adopted.

**Fix.** The evidence has `unlisted_sources`: those in the logs of the region and its neighbors that arrived with the alarm's. They are subtracted
like listed ones. On 80 fresh seeds of four regions, with a second source in four of five:

| Alarm, 277 of each | Disputed before | Now |
|---|---|---|
| As logged | 57 | 0 |
| Moved by 70 m | 273 | 275 |
| Strength tripled | 268 | 257 |

**Limits.** A source in a log that the audit cannot read is not subtracted. One of 146 alarms on other seeds was still disputed: it cited one second.

**Tests.** `test_a_source_that_only_another_decision_lists_is_subtracted` in `tests/desk/test_audit_sources.py`, and `tests/engine/test_recomputed_sources.py`.

## Moving sources

The audit skipped a moving source, or took it to have stood at its last position. Once the engine subtracted paths, alarms beside one became common.
Saying "not checked" would have left most alarms of a working port unaudited. So the logged estimates of each moving incident are joined into a path, and
its excess is subtracted from each reading, in the backgrounds too.

A source of 3.5 to 12 cps arrives as one of 20 to 300 cps passes at 30 to 100 m. The first, middle and last alarm of 60 fresh seeds (from 4421100):

| Alarm, 174 of each | Disputed before | Now |
|---|---|---|
| As logged | 16 | 0 |
| Moved by 70 m | 159 | 168 |
| Strength tripled | 113 | 133 |

The 95% upper bound of the first rate is 1.7%, if the alarms were independent. On the 50 seeds before (from 4421000), a first version left 2 of 149, against 17.
One had a path that was up to 20 m off, so the scatter went from 0.3 to 0.5. The other continued a path backwards from the middle of its course, into the
backgrounds, so a path now stays within the decisions that were read. One moving source's own statistic was disputed on the fresh seeds, before and after.
It is now a lower bound beside another source, which was changed after that measurement.

**Limit.** A source that moves without ever being listed is not subtracted. **Tests.** `tests/desk/test_audit_paths.py`.
