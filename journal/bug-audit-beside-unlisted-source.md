# `audit` disputes a correct alarm beside a source that it does not list

**Not fixed.**

**Found by** an independent tester of the operator's tools.

**How it showed.** Sources of 12 and 25 cps arrived together, 131 m apart, in two regions. The first was recomputed as 2.8 to 4.8 cps.

**Cause.** `engine/audit.py` subtracts only the decision's own sources, and takes the other one's excess for a plane of rain.

**Attempt.** The plane competes with one further point source, on a grid from 1.5 to 5 spacings away. At first that excused 11 of 15
lone alarms that had been moved by 70 m, so half of the logged strength had to remain. On fresh seeds, with 5 to 40 cps beside an unlisted
25 or 100 cps at 80 to 150 m:

| Alarm, 117 of each | Disputed now | With the attempt |
|---|---|---|
| As logged | 50 | 28 |
| Moved by 70 m | 107 | 115 |
| Strength tripled | 108 | 85 |

It confirms as many wrong strengths as it saves right alarms, so it was not adopted.

**Not tried.** Adding the neighbors' decisions and the accepted sources to the evidence, so that they are subtracted like listed ones.

**Test.** The expected failure in `tests/engine/test_recomputed_sources.py`.
