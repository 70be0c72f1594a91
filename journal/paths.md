# Motion as a hypothesis

## Problem

At any one position a passing source is a short excess, which is what the burst rival fits. With that rival, 71 of 108 sources in vehicles
were found, against 108 without it. A veto by a straight path brought back 105, at a median of 15 s instead of 7. The tracker started every
source as standing and without a velocity, and its particle filter was not in the checkpoint. One moving source in five got a second id.

## Options

| Option | Result |
|---|---|
| The veto, and the particle filter | `passing_sources.py`: 23 to 33 of 36 within 20 s, median 13 to 16 s. `moving_sources.py`: 16 to 20 of 21 found and whole (seeds 1 to 4) |
| Paths on a grid, which must beat the standing source by the corroboration threshold | 32 to 36, median 6 to 10 s. 20 or 21 of 21 |
| The same, beating only the rivals by that margin, with the cable's pattern for bursts (chosen; not measured apart) | 35 or 36, median 4 to 6 s (8 seeds). 19 to 21 of 21 |
| Continuous sampled paths | Not built: about the cost of the grid, and random |

On 151 paired campaign seeds, 2.3% of moving sources got a second id, against 21.6% at fcaf8eb. That includes the new incident lifecycle.

## Decision

Each second's counts give a log likelihood ratio for every 10 m cell and a few strengths, by one matrix product. A path is a sum of cells.
The same sums find a new source, test whether a standing one has driven off, and follow a moving one. Following is a sequential test:
at 7.6 nats since the last course it restarts, and at the lower boundary the source has ended. Its whole state is one `Course`.

The published estimate stays a standing source's fit to the cited seconds, so that an audit can repeat it. Moving its position up to the end
of those seconds took the median error on the IRSS run Outdoor_B14_run02 from 16.2 to 12.0 m.

## What failed

- **Rain.** The path's likelihood has no rain field. It alarmed on a shower that grazed a corner. A Gaussian process for the field's error
  stopped that, but paths still reached 20 nats in showers where the classifier gave 2. Only the gain over a standing source in the same
  likelihood now counts, added to the classifier's statistic.
- **A drop passed for a source.** Scatter was a two-sided variance, so a source hypothesis explained a detector that fell by 100 cps. That gave
  8 false alarms in about 20 city-weeks of showers. Scatter now explains only rises.
- **The lower boundary was never reached.** A path out of the detectors' sight is never excluded, so the evidence levelled off near -4 nats. The
  boundary now closes in over 48 s.
- **A long memory lags.** With 40 s of it, a source at 2 m/s fell between two rings of speeds, and its course trailed by 13 m. It is 22 s.
  Below 1 m/s the velocity comes from the displacement.
- **Trails.** A region that hears of a moving source late found its earlier seconds as a standing source. A rise on a known course is now
  discounted once, and only what outlasts that is a source.
- In double precision the terms of the ratio took 2.3 ms a test. In single precision, with a series for the logarithm, they take under 1 ms.

## Slow sources that were found as standing

At 1 to 2 m/s a source makes no step. It rises at the next detector before it has faded at the last, so "moved nearby" and "a second source" stayed
tied, at up to 400 nats each, until it was out of reach. The path test waited for a drop, and started at that drop.

`follow_drift` tests whether the source has been moving all along, over up to 48 s, whenever a change in place has odds of 3.5 nats. The path must
beat a standing source, any one pattern with any time course, and the source's own signal plus such a pattern, which is a fault or a second source.

| Measure | Before | With the drift test |
|---|---|---|
| `moving_sources.py`, seed 1000001: sources that stay one incident | 18 of 21 | 21 of 21, as on 1000000 and 1000002 to 1000004 |
| `moving`, 160 paired seeds: second ids | 13 | 6 |
| 150 synthetic journeys at 0.7 to 6 m/s: second ids; p99 position error | 3; 80 m | 0; 53 m |
| 240 standing sources with a fault, a vehicle, growth or a second source: reported as moving | 3 | the same 3 |

Five of the 6 that remain are on `harbor`, where the source is out of sight for 12 to 210 s.

## When the fit and the course disagree

A moving source's estimate was renewed only by a fit that agreed with its course. In `hotspot` 1144112 only 5 detectors were read for 7 minutes. The course
found the source within 13 s, but no fit could, so the first estimate stood, 70 m off. A course with 100 nats now replaces an estimate that it has left behind.

Wrong guess: that the course was wrong there. Letting any fit of 100 nats replace the course moved it to a source of 8 cps, and delayed the alarm of
1142130 by 55 s. Only a precise fit of a stronger source does so, because a hotspot's fringe sustains any weaker course near it.
