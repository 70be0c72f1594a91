# Sources that the rain field absorbs

## Problem

The smoother takes its fitted field as exact, and a source moves that field.

* Simulation seed 1004922: 30 cps arrived on a site of 9 detectors in a gap of 11 minutes. The steps were 8 to 66% of the
  levels, the field became 0.4, and each step got the error of a first shower of that size, 2 to 5 cps. The screen never
  triggered, so no mask was set. In 500 such trials with gaps of 30 to 1,500 s, 23 had no alarm 300 s after the gap.
* `standing` seed 1000046: a target source added 3.8, 0.9, 0.6 and 0.5 cps, from 65 s before a first shower. The field kept part of the
  three lesser steps. The source tied with a faulty detector for 2.5 hours, and the detector was then quarantined.

## Options

| Option | Result |
|---|---|
| Refit with the wet bins as a gap | For 1000046, 3.6 hours in: source over fault by 11.5 nats, not 1.8. The field is fitted again after the gap, so small sites gain nothing. |
| Difference from the last dry rates, averaged over a ladder of rain amounts, on the usual rings | 1004922: 6 nats. The rings' 5 to 10 m are far coarser than the fit, so the dry rung never won. |
| Also rings 3 times as fine, 8% error of efficiency, and a prior of one shower a day | 17 to 19 nats, at 29.4 cps. A shower's side still led by 1 to 2. |
| Also give a side the margin that its own frequency needs, and test rivals on every rung between the source's and the null's | 1004922 alarms, with 1.3 and 0.9 nats to spare. 1,500 of 1,500 trials alarm. Of 1,000 real showers in such gaps, none came within 6 nats. |
| Also 2 nats of relief in gaps, on sites of at most 32 read detectors (chosen) | 1004922 alarms at its first test. 1,000 of 1,000 new trials, 999 within 90 s. Of 1,000 showers none alarmed, and 4 came within 4 nats. |

The source trials lie in the central 60% of each axis, as the simulation's do. Before the relief, 4 of 400 over the whole site were
missed, all within 11 m of its bounds, where a source has the shape of a shower's side. The smaller margins are the counts' limit:
nine detectors with unknown responses say little against rain.

Wrong guess: that rivals can be summed over the source's likeliest terms, as they are for onsets. A side's statistic then jumped from
20 to 6 nats between two tests, when its own rung dropped out.

The test is repeated whenever a quarter of its window is new, so seeds 1216, 5958, 202965, 205115, 910278, 910308 and 912060 no
longer rest on one review. The ordinary test still finds each of them first.

## After the rain

The test starts after 600 s below a wetness of 0.04, and its best window comes about an hour later. The rule that quarantined
an undecided detector at a wetness of 0.02 discarded the readings before that, so it now waits for a whole dry window.
Its threshold is 13 nats above the dry one. In the 26 closest old-onset episodes of earlier engines, run for 4 more hours, it never came
within 8 nats of an alarm.

It needs the last dry edge in the history, which an open cell keeps for 6 hours. It takes no account of a quarantined detector's step.

## Other first-shower misses

Of 104 first-shower sources at 93ee892, two thirds on `harbor`, 11 had no alarm in 4 hours. Now 8 have none, all on
`harbor`; `grid` went from 34 to 36 of 36. These are the tuning seeds.

| Count | Cause | Now |
|---|---|---|
| 2 | 130 and 290 cps at one detector. The filter took them for a response, then saw a drop, and the detector was quarantined as `low`. | A drop in rain is skipped beside a rise of twice its squared z. Both alarm. |
| 1 | Accepted as a departure at an age of 29 s, from a peak that was located 35 m off | Alarms at 30 s, with the lower margin over unknown obstructions |
| 1 | 5.3 cps at one detector, and no measured rise at the next five | Still ties with a fault |
| 7 | At most 2.8 cps at any detector, all on `harbor` | Two were replayed, and stay near 18 nats. Drift over 3 hours is 0.3 cps a detector, which is the likely limit. No oracle was built. |
