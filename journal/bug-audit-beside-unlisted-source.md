# `audit` disputes a correct alarm beside a source that it does not list

**Found by** an independent tester of the operator's tools.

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

**Limits.** A moving source is not subtracted, nor one in a log that the audit cannot read. One of 146 alarms on other seeds was still disputed: it cited one second.

**Tests.** `test_a_source_that_only_another_decision_lists_is_subtracted` in `tests/desk/test_audit_sources.py`, and `tests/engine/test_recomputed_sources.py`.
