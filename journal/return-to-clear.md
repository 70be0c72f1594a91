# Returning to `clear`, and what may end a suspicion

## Problem

At commit 93ee892, 1.9% of dry, source-free time was not `clear` over 328 site-weeks, against a limit of 2%. The median week
had 0.4%, and the worst 25 weeks held 60% of the total. So the loss came from a few regions that were stuck for days.
Twelve of the worst weeks were run until a region had been undecided for 11 hours, with the state stored every 100 minutes.

| Cause | Weeks (`false-alarm` seeds) | What happened |
|---|---|---|
| One failed detector | 1000249, 1000184, 1000326, 1000028, 1000134, 1000265 | One to three planned cells became blind, because nothing could corroborate the next detector |
| A wide disturbance | 1000063, 1000074, 1000093 | Bursts or rain left one of mean 0. Its variance covered the region, and it never ended |
| Drift as an excess | 1000249, 1000326, 1000166 | The baseline was 3 to 8 hours old. The item lasted up to 9 hours |
| Drift as a step | 1000166, 1000265 | Marginal cells held the verified time for 6 hours, and a disturbance was accepted |
| A false calibration peak | 1000025, 1000254 | It needs a survey, by design. Not changed |

## Changes

Each row is one region, resumed from its stored state. The figures are dry seconds without `clear`. The earlier ones end where
the run was stopped, so they are lower bounds.

| Change | Region | Before | After |
|---|---|---|---|
| A planned cell stays slow while a source there can be excluded | 1000184, 0 | 40,700 | 660 |
| | 1000326, 2 | 40,800 | 480 |
| | 1000134, 0 | 39,400 | 2,550 |
| The baseline comparison leaves out disturbances of mean 0, unless a detector under one reads low | 1000074, 1 | 23,000 | 520 |
| | 1000063, 3 | 17,900 | 540 |
| An excess begins only within 30 dry minutes of its baseline or its rain | 1000326, 3 | 31,500 | 64 |
| | 1000166, 2 | 10,400 | 0 |
| Cells that `clear` does not need hold the verified time for one dry hour | 1000166, 0 | 36,700 | 64 |
| | 1000265, 2 | 21,600 | 32 |

"Slow" means found or excluded within 15 minutes, and an exclusion needs no second detector. Such a cell stays required, so
the new class is the stricter one: a source in it withholds `clear`. Unplanned cells keep their class, because they may be demoted.

The comparison uses its shortest window while a disturbance is young. With the longest, an onset waited 40 minutes.

## Other bad weeks

Six more of the worst weeks, which had not been examined, were run whole after those changes.

| Seed | 1000238 | 1000324 | 813002 | 1000309 | 1000268 | 1000070 |
|---|---|---|---|---|---|---|
| Before | 11.8% | 8.9% | 5% | 13.8% | 11.4% | 10.6% |
| After | 0.16% | 0.15% | 1.4% | 4.7% | 11.3% | 17.8% |

1000268 had two adjacent detectors in quarantine, which is lost coverage by design. The others showed two more faults:

- The comparison removed the common rise in proportion to the rain responses. A daily cycle follows the levels, so it read as
  an excess at each sheltered detector. With that error in the variance, two excesses fell from 29,200 and 24,500 s to 11,000 and 8,700 s.
- An open cell behind the verified time held any suspicion beside it, and the shorter hold had made such cells common. One lasted
  152,700 s. The baseline comparison now decides alone, and it lasts 7,100 s.

With both, the whole weeks 1000070 and 813002 have 3.3% and 0.8%. Suspicions beside sheltered detectors after rain still last up to 3 hours.

Wrong guess: that dry excesses began by chance at 7 nats. At 10 nats, three of three began as before. One that remains
(1000268, region 3) is two detectors that each drifted up by three deviations.

The three false calibration peaks seen (1000025, 1000254, 1182003) had 2.6 to 3.0 nats, all on `harbor`. A threshold of 4 would
remove them, but finds only 88% of sources of 35 cps on a grid, against 99%.

## Suspicions

Of 4,110 suspected sources, 14 got `clear` again, nearly all in blind or marginal cells.

| Cause | Seeds | Change |
|---|---|---|
| The end of any nearby change ended the suspicion | `false-clear` 1000302 | Only a standing source does |
| The onset left the history, or the wrong onset was tested | `weather-delay` 1000172 | The counts must also not favor a source over the baseline, by 2 nats within 25 m |
| The incident was wrongly ended, and its cell was blind | `false-clear` 1000225, `container` 1000076 | An ended source that the counts still favor is an excess |
| The excess ended by noise in one cell | `container` 1000048 | The longest dry window, and all cells within 25 m. The window alone only delayed it by 29 minutes |
| A quarantine moved the suspicion to the detector | `container` 1180027 | It stays, and its cell must exclude half of the target |

## Rain

In 8 `rain-clear` seeds, 38% of learned rain was `clear`. Slow cells held 37%, covered ones 16%, and excesses 2%. On seeds
1100000, 2, 4 and 6:

| Option | Learned | First | Note |
|---|---|---|---|
| Before | 32.5% | 35% | |
| Retest every page while the limit is within 30% | 32% | 36% | |
| The likeliest field instead of the roughest | 32% | 38% | |
| No allowance for the field's leakage | 45% | 49% | A bound only: it would clear sources |
| The baseline comparison also in rain | 38% | 36% | It has no leakage |
| With the local rise and the field's error in its variance | 40% | 38% | Fewer false excesses |
| With the newest baseline too, up to a wetness of 0.04 | 40.5% | 42% | It cleared a source of 2.45 cps in a test |
| Chosen: a cell that is open by under 30% is demoted only below 2 nats | 38.5% | 41% | |

The comparison is linear, so a source can be added to its scores. Over 69,333 cells and showers that it excluded, it would
ever have excluded a target source in 13, and one of 2.5 cps in 509.

The aim of 80% is out of reach this way. Most of the rest is slow cells whose error in that rain exceeds 0.6 cps. Classing
them blind would put sources under `clear`.

## Failovers

Six seeds had a `clear` that the run without failovers withheld. A step-by-step comparison of both states showed different
inputs in all six: a restart replays the log before it has the halo, and neighbors' reports reach a follower at other times.
In two, the new leader gave `clear` in its first second. It now keeps the log's suspicion, and assesses a page first. In the
others (`failover` 1000007, 1000015, 1180003, 1180044) a later test near its threshold fell the other way. Only logging those
inputs would remove that.

## Not solved

In `container` 1182010, dry, a third was left, and `clear` stood 72 s past the deadline. In `container` 1000045, 910078 and 910119, and in `false-clear` 1000379, a stack or container left 25 to 35% of the source's
excess, in rain. The step was 0.8 to 1.4 cps with an error of 0.3 to 0.4. A lower share than 0.33 costs 9 points of `clear` in
rain ([containers.md](containers.md)).
