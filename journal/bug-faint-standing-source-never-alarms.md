# A target source far from every detector never alarms (open)

**Found by** the `standing` campaign, seeds 2000017 and 2000038. Both sources are `unverified` items, and [never `clear`](bug-lost-information-as-exclusion.md).

**Cause.** Each has 3.5 cps in a slow cell, in dry weather. After 15 minutes its step is accepted as a possible departure.
The long-term comparison then has 8 to 13 nats for it, and as many or more for other shapes.

| Seed | Nearest detector | Highest steps (cps) | Why no alarm comes in those 15 minutes |
|---|---|---|---|
| 2000017 | 39 m | 1.1, 0.9, 0.9 | The statistic stalls at about 21 nats, the alarm threshold. By then a shower's side fits within 3 nats. |
| 2000038 | 32 m | 2.0, 0.8, 0.7 | It reaches 34 nats, but leads a faulty detector by only 3 to 5. |

In both, the departure of an unseen stack fits within about 1 nat throughout.

**What failed.** For onsets older than 250 s, an alarm threshold 3 nats lower in dry weather, and a lead over the rivals 4 nats lower.
The sources then alarm after 329 and 570 s, but so do changes without a source. It was not kept.

| 40 paired synthetic sites a row, from 3692000, for 15 minutes | Alarms before | After |
|---|---|---|
| One or two counters step up by 1.5 to 4 cps | 0 | 1 |
| The ground rises by 3 to 6% over a radius of 20 to 45 m | 3 | 9 |

**Tests.** Both seeds in `tests/known_issues/test_campaign_seeds.py`, expected to fail.

## Against the oracle

With `campaign scorecard --parts dry=32 --first-seed 5100000` at 74c31528, the oracle alarms within 90 s on 106 of 128 sources, and the engine on 103. The oracle misses 1 in 900 s, and the engine 6:

| Sources | Nearest detectors | What binds |
|---|---|---|
| 2 | 57 m; 42 m | The statistic stays under 19 nats. |
| 2 | 31 and 58 m; 11 and 75 m | They have 71 and 546 nats, but lead a faulty detector by at most 5.6, where 5.9 are needed. Lone counters that step up already alarm in 2 of 96 cases. |
| 2 | At the site's edge or corner | The side of a shower fits as well. The oracle has no such rival in dry weather. |

All but the first were suspected at their positions. In the last kind, the time course had spoken against rain by 4.6 nats while the onset's bins were narrow, and by 1.3 once they were merged. Keeping those odds would not have been enough.
