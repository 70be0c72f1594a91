# One scorecard for two engines

## Problem

Each engine change was judged on the figure that it aimed at. Three patches that cut false alarms
lost a third of the sources in vehicles on the way, and no campaign had a moving source, a target
beside a hotspot, or an operator. The delay gate compared with three numbers of an earlier release,
on other seeds. Figures came from one ground truth and layout at a time, and slow seeds were cut off.

## Running another commit's engine

| Option | Result |
|---|---|
| Run that commit's own `campaign` | Rejected: it has other scenarios and checks, so the trials are not paired |
| Copy both trees into one package | Rejected: each change to a check copies the engine again, and its kernels compile anew (about 20 s) |
| Record counts, and replay them in both | Rejected: a week of one site is 1 GB, and failovers need the engine in the loop |
| Workers that set `gammamesh.__path__` to the other checkout, but keep this tree's `evaluation` and `simulator` | Chosen. A test breaks the copy's engine, and only the reference fails |

The region planner comes from the checkout too, and source positions depend on its regions. So each
result has a checksum of its scenario, and a pair that differs is refused.

## Seeds and strata

Running each seed in all four strata repeats its events, so its trials are not independent. Giving
stratum `seed % 4` puts every fourth condition, such as the hotspot in rain, in one stratum for good.
The stratum is `(seed + seed // 4) % 4`: equal in each block of 4, and equal for each condition.

The size was first a fraction of the full gates. At 0.4% that bought 47 CPU-minutes of quiet weeks
and 4 seeds of dry sources. It is now CPU time, shared equally by the kinds.

## Cost

A wrong guess: that generating counts is a large part of a city-week's 4.5 core-hours. Profiles of
58,000 s of `false-alarm` seed 900000, on a loaded machine, so only the ratios matter:

| Ground truth | Whole run | Counts | `RegionMonitor.advance` |
|---|---|---|---|
| `composed` | 33.7 s | 0.61 s | 30.2 s |
| `fixed` | 35.5 s | 0.45 s | 32.2 s |

With failovers, delivery and counts together took under 8%. So the harness was left as it is.

## The nodes' Scorer in place of an imitation

Six seeds ran on both. Four logs were equal. In the others, a new leader's first decision had
another covered fraction (0.22 against 0.50), and the imitation had made a restarted region flicker
to `undecided` and back within one second. The CPU time rose by up to 38%, and by 18% in the sum.

## Reading the gates

The two rates that had no gate have one again ([bug-loosened-tests.md](bug-loosened-tests.md)).

- "30 dry minutes" start when the shower has decayed, as everywhere else that dry time is counted.
  The stricter count from the removal stays as `stale alarm`, without a gate.
- In an undeclared yard, the first departure of a stack that stood during the calibration has the
  counts of a source. That rate is shown without a gate. Departures within 60 m of an earlier arrival have one.
- The failover check had its slack raised from 30 s to 46 s, by way of the engine's page size. It is
  30 s again: a checker must not take its tolerance from the code that it checks.
