# Groups of faulty counters

## Problem

The fault matrix showed 6 alarms in 24 Poisson steps. A finer sweep (100 detectors, the k nearest to a point step by a share of their
level, 16 seeds from 1160000, a shower in a quarter) showed that a group nearly always alarmed:

| Alarms of 16 at 93ee892 | +15% | +30% | +60% | +150% | +300% |
|---|---|---|---|---|---|
| 3 detectors | 8 | 9 | 4 | 1 | 1 |
| 5 | 14 | 16 | 16 | 7 | 3 |
| 7 | 9 | 12 | 15 | 11 | 11 |
| 20 | 0 | 4 | 14 | 16, by design | 16, by design |

Each further fault cost 4.4 nats. A source fitted the group by taking a rough rain field, which hid that the ring was quiet, and the
rivals were scored in that field.

## The oracle

It knows the levels, the onset, the group and its step, and the one source that fits them best, and holds back 1% of such sources
(200 sites a row). A source alarms at about 25 nats, and the share of those that lies in the ring does not depend on the step.

| Detectors | Nats against the source at that moment | Groups that it passes then | After 80 s at +15% |
|---|---|---|---|
| 3 | 4.8 | 26% | 2.9% |
| 5 | 6.8 | 9% | under 0.1% |
| 7 | 11.0 | 1% | under 0.1% |

So a small group cannot be told from a source by the time that source alarms today. It can be by waiting, which every source between
three detectors would pay for. Strong steps have time for free, because the burst rival holds any step for some seconds.

## Options

| Option | Result |
|---|---|
| The cable's statistic as a standing rival | 5 at +60%: 14 of 16, and 13 with 3 nats more. It uses the diagonal, in the source's field. |
| A group with its own field, odds of 2 + 3 log k nats, that refutes like any fault | 5 at +60%: 0. But dry sources within 90 s fell from 340 to 334 of 400, and beside a hotspot from 76 to 70 of 120. |
| Odds of 6.5 nats, less scatter | 333 and 72. Wrong guess: the odds were not the cause. |
| The same, refuting only at its own peak and by 14 nats, without padding members (chosen) | 340 and 76. Three of 400 dry delays grew by 11 to 38 s. |
| Also lines of detectors, as on a cable | A source of 20 cps that passes at 10 m/s in 60 s rows: 14 of 24 found, against 17. Without lines 18. Dropped. |

The losses came from a source's second peak. There the local source was weak, while the group took in the first peak and refuted it.
Two nearest detectors plus any third also passed for a group.

Recorded margins of 400 target sources and 240 groups (3 to 15 detectors, +15% to +60%) give the trade, with refutation at 6.9 nats:

| Odds in nats | Sources within 80 s | Their mean delay | Groups that alarm |
|---|---|---|---|
| No group | 360 | 40.0 s | 176 |
| 8.3 | 360 | 40.0 s | 37 |
| 6.3 | 359 | 40.2 s | 17 |
| 3.3 | 356 | 41.6 s | 6 |
| 1.3 | 348 | 43.6 s | 0 |

Three guards were each found by a failing test. Eight doubled detectors are no group, or they were quarantined before the rule that makes
them alarm. A ring that rises by 40% of the group is a distant source. So is a common rise that is faster than rain.

## A better statistic, or other odds

Five counters at +15% still alarmed twice as often as the oracle's. My guess was that the greedy choice of members loses evidence, so I summed over all sets of the k
detectors nearest to a point. That gave the same trade, and was not kept. The table has recorded margins of 180 target sources and 270 groups of 3, 5 or 7, on 30 sites
of both ground truths (seeds from 4600000).

| Statistic | Sources within 80 s / 90 s | Their mean delay, cut at 100 s | Groups that alarm |
|---|---|---|---|
| Greedy, 6.5 nats (kept) | 170 / 173 | 38.0 s | 44 |
| Greedy, 4.5 nats | 170 / 173 | 38.7 s | 17 |
| Greedy, 2.5 nats | 168 / 173 | 40.0 s | 5 |
| Greedy, 3 nats lower until 45 s only | 170 / 173 | 38.9 s | 19 |
| Summed, at three odds | 170 / 173 | 38.1, 38.5, 38.9 s | 54, 33, 16 |

I chose 4.5 nats, and first had to undo it: the source of `demo --detectors 100 --seed 1` then never alarmed (`tests/engine/test_demo_source.py`).
It waited 28 s behind the group. Then a second peak of its own counts, 15 m away, trailed a departed stack by 10 nats, and that departure was
accepted and absorbed the source. My table missed it, because it was recorded with all rivals' acceptances disabled.

The odds only exposed that defect. A second peak is centered on another detector, so it samples the source's position and onset coarsely: it had 23.8 nats, and the first
peak 33.6. Its rivals explain the same steps, and had 33.7. A rival must now refute the highest source statistic of the peaks whose templates correlate with its own by 0.5.
The alarm test still uses each peak's own statistic. That copy of the candidate at first escaped the check for an outdated field mask, which compared identities: a shower's corner was accepted as scatter, and its decay as obstructions. With that, the odds are 4.5 nats.

| 40 fresh sites a row, from seed 5120000 | 6.5 nats | 4.5 nats |
|---|---|---|
| Five counters at +15%: alarms | 5 | 1 |
| Three counters at +15%: alarms | 16 | 8 |
| Target sources: within 90 s; mean delay | 40; 25.4 s | 40; 25.5 s |
| The same, 15 s after the region's start | 39; 33.5 s | 39; 34.1 s |
| The same, in a first shower's rise | 22 | 22 |
| Sources that stay for 15 to 35 s: found | 30 | 30 |

An alarm cannot be withdrawn, but the scene goes on fitting. If it replaces the source by faulty counters, the alarm gets `may_be_fault`. That also covers eight doubled counters.
Without a margin of 14 nats, 2 of 197 true alarms in rising rain got it too: each source stood beside one detector, where a fault's prior decides.

## Steps down

A drop of 20 detectors to 20% or 45% was accepted as an obstruction, and their return then passed for eight doubled detectors: 10 alarms
in 32. Across the end of a calibration, the time before the drop was taken for rain that had ended: 15 alarms in 48. A counter below half
of its level is now quarantined at the end of a page, and a calibration's rain may not decay faster than its progeny.

## Rows of a log

| Fault | Cause | Change |
|---|---|---|
| Bit flips before summing | Corrupt neighbors confirmed each other, and spoiled each other's baselines | Within 16 rows of a corrupt one, a counter's outliers need no ring |
| One corrupt row in the rise of a shower | The rain's prior was narrow wherever both sides had a baseline, so the ring confirmed it | The prior is at least half of the change between the sides. Of 300 such rows of 60 s, 10 are kept, not 23; of 300 sources, 299, not 300. |
| Noise | Some members of a group reached the threshold later than others | A noisy logger's neighbors need three times the dispersion |
| A stall with a source | Only sums with an excess were spread, so the source lost its ring and looked like a group | A stall that is spread for one logger is spread for all |
| Three times the dispersion, in seconds | Below the CUSUM's five. I took it for never named, but 59 of 80 counters were in 4 minutes. | A capped mean over the long check: a small gain, to 66 of 80, and from 4 to 2 alarms in 16 groups of 20. No Poisson counter in 1.8 million windows. |

## With pairs of sources

The statistic of two sources is scaled by that of the faults, which now holds the group. So the better a group fitted, the higher the pair
rose. Of the 192 runs at +15% to +60%, 121 alarmed at 93ee892, 62 with both hypotheses, and 22 with the group taken out of that scale.
My first guess was that noise scatters the detectors with the highest z. Also trying the nearest detectors to 36 centers changed nothing
before that correction. After it, it gave 14 of 192, but lengthened at least seven dry delays against three, so it was not kept.

## A shower's corner

The group was first tuned in dry weather only. In `false-alarm` 2000002 (`grid`, `fixed`), a shower that grazed a region was accepted as a group's
step, and the region did not return to `clear` in the six days after it: 23% of the site's dry time, against 0.5% without groups. A group now refutes a
source, and is quarantined as one, only if it has been dry since its onset. In rain it still delays an alarm.

## Doubled counters that were quarantined first

Groups of 9, 20 and 40 doubled counters must alarm, but did on only 22 of 48 sites. An onset that is a second early dilutes a rise of 5 s, so they passed for a group of +70%, which was quarantined before the rule
for doubled counters could act. One seed for each size had hidden that. A group of 8 or more is now accepted only after 8 s, and all 48 alarm within 25 s.
