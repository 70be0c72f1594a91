# False alarms: the rivals of a source

## Problem

fcaf8eb raised 2 to 9 false alarms a city-week, against a budget of 0.1. All 12 in a sample of 4.3 city-weeks were accepted
rises that something else had caused. The research that preceded this entry found these causes, on seeds 800000 to 831999:

| Alarms | Cause | Remedy |
|---|---|---|
| 5 | Bursts of 1 to 5 s along a row, diluted into a step | A burst rival over any subset of the bins: 44 alarms in 128 faults became 0 in 656 |
| 3 | A response learned from dry drift, 0.96 +- 0.19 for a true 1.79, and two later alarms beside it | Responses are held in dry weather: wet episodes within 4 nats fell from 33 to 14 in 72 seeds |
| 1 | High responses in a corner, learned from a shower's side | They are held where the field is not uniform, and reset where implausible |
| 1 | A shower's side accepted as a disturbance | Left open |
| 1 | A detector that drifts with heat, in rain | Left open |
| 1 | Counting noise | None |

It also renewed each detector's departure at a shower's start, which took the learned `repeat_sd` from 0.07 to 0.10 (true: 0.13),
and added 0.5 nats of corroboration (step faults: 38 to 21 alarms in 3,200). These lost:

| Option | Why |
|---|---|
| A burst margin of 12 nats, not 25; the same with a memory of quarantines | 14 alarms in 400 faults; 13 in 280 |
| A departure that decorrelates in 3,000 s | No fewer near-alarms, a lower `repeat_sd`, and 2 points of first-shower detection |
| A second test with response errors of 20% | 3 points of learned detection |
| Removing the guards on age and misfit | Episodes within 4 nats rose from 5 to 14, and to 8 |

That left about 0.5 a week, and a strong source took 10 s, not 6.

## Method

A candidate's *margin* is the lesser of its excesses over the alarm and corroboration thresholds. `benchmarks/false_alarms.py`
counts episodes by margin, so that a rate of 0.1 a week shows in the counts 4 to 8 nats lower. It runs each shower in full, and
passes the dry time through the background model only. Dropping that time misleads: the old model learned its bad responses then.

Detection figures are paired trials of `evaluate`'s scenarios, two thirds on `grid` and one third on `harbor`.

## What 14.7 shower weeks showed

Six incidents, 0.41 a week. Wrong guess: that showers' sides were the main cause. Four were one detector of size 4, in rising rain.
A vehicle had shaded it just before. The filter took the dip for a low response, and its end for a step of 7 sigma.

| Change | Measured by itself |
|---|---|
| Drop dips that have ended, in the newest 128 s | All four came back at an age of 96 to 112 s, when the dip left that window |
| Also from the stored bins, in rain only | Their margins fell from above 0 to -1.6, -5.9, -6.5 and below -8 |
| Replace a dip with its flanks' mean instead | Not run: it weights those flanks twice, which widens the dry tail |
| Weigh a shower's side and a drift by their time course, and mask suspects (`rain-and-gaps.md`) | 900 grazing first showers, episodes above -8 / -6 / -4 / 0 nats: 29 / 9 / 3 / 1 became 27 / 7 / 4 / 2. No gain |
| Also test a side on all its detectors, at 72 bearings, and let rain persist | 10 / 1 / 1 / 0 |

Within a patch of 32 detectors, a straight side looks like a distant source: in one case a source had 34 nats and the side 28,
while the same side had 57 from the next peak.

A strong rise fits none of a few time courses. At z = 35 the odds of a true ramp swung from +3 to -6 nats when two bins merged,
and a corner alarmed. The odds are now divided by 1 + (0.07 z)^2.

## Bursts

The rival could take a source's pattern within 18 nats, so only time beat it. It now has a cable's pattern: any subset of the
detectors, with similar steps. Trials are single bursts on a row of 3 to 8, a third of them with a 40% spread of sizes.

| Rival | Alarms in 1,200 bursts | Median delay at strength 20 |
|---|---|---|
| A source's pattern within 18 nats | 0 | 10 s |
| A cable's | 5 | 5 s |
| A cable's, which also explains the row's distant detectors (chosen) | 1 | 5 s; 4 s with the path test |

The alarms were the weakest and longest bursts. A row's distant detectors had been freed as outliers under every hypothesis, so
the source did not have to explain them. A fault is quarantined after its first bursts, so 3.8 faults a week give about 0.01 alarms.

A passing source also ends at each detector, and got some quarantined as `bursting`. That now needs 10 quiet seconds and a
pattern that a fault or cable explains.

A later rule, that eight doubled detectors always alarm, tested their mean over 5 s. One strong burst on a row of eight passed it,
in 51 of 200 seeds with up to four such faults each. The patch must now be doubled in every bin of 8 s. The same run had no alarm
in 100 seeds of detectors that drift with heat.

## What the next 12.9 shower weeks showed

Six incidents, and 49 episodes above -6 nats against 43 in the 14.7 weeks before: no gain yet. Five of the six came from a new path test,
which took a large drop for a passage. The size-4 detectors were gone. In their place were old onsets under masks (`rain-and-gaps.md`),
and broad patches of 2 to 4 cps along quays, where `repeat_sd` had fallen to 0.03 or 0.04.

| Change | Measured by itself |
|---|---|
| A floor of 0.06 on `repeat_sd`, not 0.03 | Of seven replayed episodes, one fell from +1.3 to below -8 nats, three fell by 1 to 3, and three stayed. 0.5 points of learned detection in a rise |
| 1.2 nats off a fault's odds in rain, and one deviation of misfit allowed, both until 90 s | Not measured alone. The hour after a learned shower went from 85.0% to 86.7% of 180 |

## Result

Within 90 s, paired with fcaf8eb. The trials are the tuning set, and the last column includes other changes to the engine.

| Case | Trials | fcaf8eb | Research patch | Now |
|---|---|---|---|---|
| Dry | 600 | 92.5% | 91.7% | 91.8% |
| A first shower rises | 600 | 61.3% | 60.0% | 62.2% |
| A learned shower rises | 600 | 78.8% | 78.5% | 77.5% |
| The hour after a learned shower | 180 | 83.3% | 84.4% | 86.7% |
| Median delay at strength 20 | 120 | 5 s | 10 s | 4 s |

The learned rise had reached 79.3% before the last changes. The floor explains 0.5 points of the loss; the rest was not traced.
Its aim of 88% is far off. In the misses, a step's error was within 10 to 30% of the counting error, and the source was 2 to 12 nats
below the alarm threshold. The one known way to gain there is a lower threshold in a rise, which the false alarms do not allow yet.

Whole weeks of seeds 813002 and 813004 on `fixed` `harbor`, which had 3 false alarms, had none, and no episode above -4 nats.
No large run of showers was made after the last changes. One replayed episode still alarms: 905165, a target-sized rise of 59 s at
the start of a shower, with no rival.
