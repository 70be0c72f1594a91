# Small groups of counters, and one faulty detector in rain, can alarm (open)

**Found by** the fault matrix, and `false-alarm` 3000186.

**How it shows.** Five adjacent counters that step up by 15% alarm in 8 of 40 cases, and three in 14. In the rise of a first shower, one detector that
steps up by 30 or 50% alarms in 19 of 80. In 3000186 the three detectors of one mast step up by 10 cps in light rain, and alarm after 30 s.

**Cause.** These steps are a target source's, and only the ring differs, by about 1 cps. In 3000186 the nine nearest detectors happened to rise too: their
steps favor the source over the true fault by 5.9 nats, so an oracle that knows both hypotheses prefers the source. `counter-groups.md` has the oracle
for groups: it passes 26% of threes and 9% of fives at the time of the alarm.

**What failed.** Waiting for the ring while the 90 s deadline allows it: until an age of 45 s, fading out by 70 s, a group got 4 nats more and a fault in
rain no relief. Seed 3000186 then passes, and standing sources are only delayed. But brief ones are lost, so it was not kept.

| Paired seeds from 3430000 | Without | With waiting |
|---|---|---|
| 3, 5 or 7 counters at +15%: alarms of 120 | 23 | 12 |
| 5 counters at +30% in rising rain: of 40 | 6 | 1 |
| One detector at +30 or +50% in rising rain: of 80 | 19 | 12 |
| Standing target sources within 90 s, dry: of 150 | 147 | 147 |
| The same in rising rain | 65 | 64 |
| Sources of 3.5 or 7 cps that stay for 15 to 35 s, dry: found of 200 | 138 | 127 |
| The same in rising rain | 112 | 80 |

**Not tried.** A fault lasts, so a rise that ends while it waits could be tested again as of its end, without the wait.

**Lower odds** for groups have [since brought them](counter-groups.md#a-better-statistic-or-other-odds) under the oracle's rate. In the rise of a shower, one detector at +30 or +50% still
alarms in 16 of 240 trials (seeds from 4600000).

**Eight doubled counters** alarm by design, because overloaded counters need not have a source's shape. The alarm says that a fault fits better.

**Tests.** Expected failures in `tests/engine/test_open_misses.py` and `tests/known_issues/test_campaign_seeds.py`.

## After restarts, across a border

83 single detectors within 40 m of a border stepped up before or during a shower, on 14 sites whose regions each restarted three times. Five alarmed,
and the same five did without the restarts, within a second. So no effect of a restart was reproduced. The two that were traced to their alarm had passed
the corroboration threshold by under 1 nat.

## One counter in rising rain is a trade

A faulty counter's odds are lowered by 3.4 nats while rain rises, and [each nat](rain-thresholds.md) finds 2.4 more of 100 sources within 90 s. A city has 3.85 such steps a week, and rain rises for 2% of the time.
So 16 alarms in 240 are 0.005 false alarms a week. In the steepest synthetic shower, 13 of 40 alarm (seeds from 5120000), which would be 0.025 a week. P5 allows 1, and a miss is worse, so the odds stay.
