# An alarm test whose thresholds do not outrun the evidence

## Problem

A faint source's evidence levels off after a few minutes, because the counts before its onset and the errors of the rain bound it. Both thresholds kept rising with the onset's age: the alarm's by 10 nats within
360 s in any rain, and the margin over the rivals from 2.9 to 5.9 nats within 250 s. An independent review found 12.5% of the sources in rain or a gap without an alarm in 15 minutes, and the oracle 2.7%.
In the storm at full size, a replay found 92 of 200 threats.

## Method

Every alarm test of 52a4625e was recorded, so that a rule is scored without running the engine again. The seeds, from 6860000, are those that the rule was chosen on.

* **Rain:** 912 target sources, added at checkpoints during and after the showers of 32 `rain-clear` seeds, and watched for 900 s.
* **Storm:** 192 target sources in a first shower of +60%, without traffic, watched for 150 to 360 s.
* **Null:** 1,474 region-showers, about one week of a city of 200 regions. 396 are whole. The others are the first 1,500 s of a shower, and 200 of those only graze their region.
  `E` sums exp(margin / 2) over the episodes within 9 nats of an alarm, as in [the earlier calibration](rain-thresholds.md).
* **Faults:** 640 steps of one detector, log-uniform from 2 to 100 cps, 256 drifts, and 128 similar steps of 2 or 3 detectors by 2 to 20 cps. Half of each are in or after rain.

## Options

| Rule | Rain: later than 90 s; missed | Storm: missed | Null episodes above -4 / -6 / -8 nats | E |
|---|---|---|---|---|
| Before | 22.7; 10.6% | 40.1% | 2 / 3 / 11 | 1.42 |
| Against a fault, the margin of 90 s at all later ages | 22.6; 9.5% | 37.5% | 2 / 3 / 12 | 1.46 |
| Rain's threshold constant from 90 to 900 s | 22.7; 9.8% | 39.6% | 2 / 3 / 11 | 1.44 |
| Its rise in proportion to the change of the rain since the onset | 21.1; 9.6% | 38.5% | 2 / 3 / 11 | 1.45 |
| Chosen: those three | 20.9; 8.1% | 34.9% | 2 / 4 / 14 | 1.60 |
| The same, and steady rain has the dry threshold, not 2 nats more | 19.1; 7.9% | 33.3% | 2 / 4 / 17 | 1.66 |
| The first, and all rain has the dry threshold | 18.2; 6.9% | 32.3% | 2 / 8 / 22 | 2.07 |

None of these alarms in the null, which alone bounds only 3 a week. The last alarms on seeds 1000117 and 1000123, two false alarms of an earlier engine. Rain's false alarms were about 0.1 a week, extrapolated from 21 episodes within 6 nats
in 12 weeks. By the ratio of `E`, or of the episodes, the chosen rule adds 0.01 to 0.03 to that. This is an extrapolation.

Ville's inequality bounds a fault's alarms for a constant threshold at all ages together, so the late rise bought little:

| Faults that alarm | Before | Now |
|---|---|---|
| One step, dry; in or after rain | 0; 17 of 320 | 0; 21 |
| A drift, dry; in or after rain | 0; 1 of 128 | 0; 1 |
| 2 or 3 small similar steps, dry; in or after rain | 22; 26 of 64 | 23; 30 |

At 3.8 faults a week in 20,000 detectors, 12% of them in rain and a tenth shared, that adds about 0.015 false alarms a week, or 0.04 in 50,000.

The lower thresholds in rain were measured only without other sources, so a peak within 6 spacings of a standing source keeps the old one, as do the scene and the passages.

## Result on fresh seeds

`campaign compare --reference 52a4625e --first-seed 6864000 --parts weather-delay=20,long-gap=8`. The candidate also has that day's changes to the scene and the paths. No difference is significant.

| Sources | Before | Now | Oracle |
|---|---|---|---|
| In rain or a gap: missed of 80 | 13 | 12 (8 to 25%) | 9 |
| The same: alarm within 90 s and 25 m | 59 | 60 | 57 |
| Arrived in an outage of 2 hours with a first shower: missed of 16 | 7 | 7 | 6 |
| The same, dry: missed of 16 | 1 | 0 | 0 |

The storm's 200 threats were also replayed one at a time, without traffic or other threats, with the old and the new thresholds. Within 90 s, 100 and 103 alarm, and by the end 115 and 119. The old ones were
run only where the new alarm took 32 s or more, and were otherwise given its result. The replay with traffic had found 92, so other sources cost that storm more threats than the thresholds did.

## What failed

* **The margin of 90 s against every rival.** One of 120 grazing showers then alarmed, at an age of 308 s. A shower's side is only approximately one of the tested shapes, so its margin still rises.
* **Less pattern noise in the rain field.** Marginalizing the field takes 22% of a faint source's squared z. With a tenth of that noise it takes 18%, but the mean squared z of source-free cells rises from 1.11 to 1.2.
* **Wrong guess:** that the field still absorbs a source. The smoother's own steps lose up to 40% of it, but the contrast restores them to 97%.
* **The odds of rain's time course in place of the age** gave about the same trade, and alarmed on 1000123.
* **The dry threshold in steady rain** is worth 1.8 points within 90 s, and was not adopted because `false-clear` 2000511 then fails. There a stack's departure alarms, and a real source 58 m away takes over that incident.
  Whether it later gets a second id turns on the second of a neighbor's true alarm. The floor of 2 nats was chosen with that seed in view. The tracker's defect remains.

## What is left

Of the 912 sources, 4% never reach the 13.8 nats of a suspicion, and so have no position. A further 2.5% are suspects that stay under the alarm threshold, and 1.4% tie with a shower's side or a fault.
In the storm, 21% never reach a suspicion. A source that arrives within minutes of a first shower's rise has only those minutes to show its detectors' responses, and the oracle of that run is told them.
A linear bound that knows the rain field but not the responses expects 140 of its 200 threats. So no threshold meets the aim of 2 points from the oracle.

**Tests.** `tests/engine/test_late_alarms.py`, and seed 5570017 in `tests/known_issues/test_campaign_seeds.py`.
