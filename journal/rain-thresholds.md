# Rain: which threshold buys fewer false alarms

## Problem

93ee892 had 3 false alarms in 6.7 city-weeks, all in showers, against a gate of 12 in 20. Each passed its thresholds by under
1 nat. The margin over an unknown obstruction was about to be lowered on open ground, and it had been holding back others.

| Seed | Onset age | What the counts held |
|---|---|---|
| 1000117 | 70 s | Four adjacent detectors that rose 1.3 to 1.5 times as much as the field, in a second shower. The same four came within 7.5 nats in the sixth. |
| 1000123 | 112 s | A first shower. One detector's response was 2.7 times the median, which is 6 deviations of the normal prior, and its neighbors' 1.4. |
| 1000128 | 10 s | 19% at a detector of size 4, and 7% at another. Probably mineral cargo plus noise; the vehicle was not confirmed. |
| 905165 (shower loop) | 59 s | Three detectors whose rise ended 35% above the field's, plus counting noise. |

Wrong guess: that the eased corroboration of 1e01dd2 was the cause, and should be reverted.

## Method

Two corpora record every alarm test, so that a rule is scored without running the engine again.

* **Null:** the checkpoints of the closest episodes in about 34 city-weeks of showers and 800 grazed sites, replayed on 93ee892.
  They were selected on earlier engines, so their counts compare rules, and are no rate. `E` sums exp(margin / 2), because
  the counts of episodes fall by e about every 2 nats.
* **Sources:** 1,728 target sources added to 48 seeds of two showers each: 576 in the first 60 to 300 s (*rise*), and the
  rest during the rain or the hour after it (*other*).

Both ran with the margin over an unknown obstruction at -5 nats.

| Rule, by itself | Episodes above 0 / -2 | E | Within 90 s: rise / other |
|---|---|---|---|
| None | 7 / 16 | 24.3 | 86.8 / 90.0% |
| Corroboration +1 in rain | 5 / 16 | 21.5 | 85.2 / 87.6% |
| Corroboration +2 in rain | 5 / 14 | 19.0 | 80.9 / 83.5% |
| Corroboration +40 times the field's spread | 5 / 16 | 22.0 | 85.6 / 88.1% |
| No relief for faults after 90 s | 6 / 14 | 22.9 | 86.8 / 90.0% |
| Alarm +1 in rain | 2 / 14 | 17.8 | 86.5 / 89.8% |
| Alarm +3 in rain | 1 / 8 | 11.0 | 85.6 / 88.8% |
| Alarm +6 log(age / 90 s) | 5 / 13 | 18.5 | 86.8 / 89.9% |
| Alarm +6 log(age / 45 s) | 2 / 7 | 10.2 | 85.6 / 88.8% |
| Alarm + the odds of rain's time course | 4 / 12 | 16.4 | 86.3 / 89.8% |
| Alarm +3 log(strength / 7 cps) | 6 / 13 | 19.5 | Not sensitive: all trials have the target's strength |
| Traffic's variance at large detectors | 6 / 14 | 21.5 | 86.8 / 90.0% |
| Traffic, and 2 / 10 nats at 45 / 360 s | 1 / 6 | 8.6 | 85.6 / 88.8% |
| The same, and corroboration -0.4 until 90 s (chosen) | 1 / 6 | 8.6 | 86.3 / 89.2% |
| Traffic, 2 / 6 / 12 nats at 20 / 90 / 360 s, and -0.4 | 0 / 6 | 6.8 | 85.9 / 88.5% |

Real sources wait for corroboration, and rain's errors for the alarm threshold. A nat of corroboration costs 2.4 points and removes
12% of `E`. A nat of the alarm threshold costs 0.3 and removes 27%. So the alarm threshold went up, and a fault's odds in rain
down by a further 0.4 to 0.5 nats. By the budget's arithmetic that adds about 0.015 alarms a week from faults; it was not measured.

This is a calibration of the tail, not a removal of its cause. A heavy-tailed prior on each response would be the model's own
answer. On paper it takes 11 nats from seed 1000123, and as many from a target source at the same detector, so it was not built.

## Old onsets

With the lower margin, seed 905003 alarmed at an age of 4,544 s, on 1.7 cps that grew along a quay while the rain decayed. The
odds of a drift's time course were 3.2 nats, but only a faulty detector got them. A shower's side now gets the higher of both
gradual courses, and the threshold reaches 18 nats at 10,000 s, not 15. Sources of that age have `dry-comparison.md`.

## A front

`hotspot` 2000139 alarmed at a shower's front, by 0.2 nats. Its statistic was 11 nats one second before and after, and 21 in between. The classifier sums only two of the field's 26 components,
chosen by an approximate rank. A candidate that is about to alarm now sums them all, which takes 1.0 nats from this one, 0.1 on average from 10 dry target sources, and 0.3 from 9 in rising rain.
The seed then passes.
Wrong guess: that the filter's wetness lagged the contrast's. Both said dry.

## Result

These include the margins of -4 nats over an unseen stack and 0 over a wide obstruction.

| Measure | 93ee892 | Now |
|---|---|---|
| Margins of seeds 1000117, 1000123, 1000128 and 905165, replayed from before the shower | 0.6, 0.2, 0.9, 1.9 | -2.2, -2.6, below -8, -0.2 |
| The 1,728 sources within 90 s; within 300 s | 88.2%; 92.5% | 87.8%; 92.1% |
| 15 new whole weeks (0.31 city-weeks): incidents | | 0 |
| Their episodes above -8 / -6 / -4 nats, of dry noise | | 19 / 5 / 2 |
| The same, in rain; at faulty detectors | | 1 / 1 / 0; 2 / 1 / 1 |

The tail is now mostly dry noise. If it falls by e for each nat, that is 0.02 to 0.12 alarms a week. This is an extrapolation.

The paths of a weak burst along a row showed margins of -0.0 and -0.1 in one of those weeks. They are no near misses: a path's
rivals are tested only once it reaches the threshold, so its recorded margins pile up just below 0.
