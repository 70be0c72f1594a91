# Corroboration: where to spend the fault budget

## Problem

One hot detector must not alarm, and a source right under a detector looks the same but for its wings. The oracle's rule
(4.4 nats without the best detector) moves its median delay from 16.5 to 25 s. In the first engine, dropping corroboration
took the mean delay from 41.1 to 30.8 s (1,000 dry trials, tuning seed; delays capped at 200 s).

## What each change gains by itself

On the first engine, the same 1,000 trials:

| Change | Mean delay (s) | Within 90 s |
|---|---|---|
| None | 41.1 | 91.6% |
| No prior for an untracked field in dry weather (it was e^-9, with 70 m structure) | 37.7 | 94.2% |
| Strength prior of scale 0.3 instead of 0.8 | 38.9 | 92.8% |
| No double-fault hypothesis | 40.9 | 91.7% |
| Corroborated oracle | 31.6 | 97.4% |

So the dry field became a ladder that is mostly smooth, 55% of the strength prior moved close to the target, and the
double fault, which costs nothing, stayed.

## The boundary

Under a fault the corroboration drifts down, so nearly all crossings happen in the first seconds: three of the five false
alarms in 100 hot detectors came at an age of 5 s. A source that has not crossed by 70 s is the one that misses the
deadline. The threshold therefore starts 0.7 nats higher, is 1 lower from 70 to 100 s, and is 2 higher after 250 s.

| Rule | Hot detectors that alarm | Sources near a detector: p50 / p95 (s) |
|---|---|---|
| Constant 4.4 nats | 5 of 100; 1.9% in a larger run | 21 / 70 |
| By age | 2 of 300 (bursting 2, drifting 0, stuck 0 of 300) | 22.5 / 64 |

The delays are from 300 trials, with other changes between the runs. While rain rises the threshold is 1.3 nats lower.
That costs 7 alarms in 300 hot detectors that fail during a first shower, which is about 1% of all faults.

## Wrong guesses

* Refuting at -6 nats was enough to quarantine. A source 2 m above the ground under a detector gives it four times what the
  ground-level template says, so the neighbours "refuted" it and the region went clear (2 of 1,000 trials). The innermost
  candidates are now raised, and quarantine also needs the neighbours to exclude the target strength.
* The Shiryaev-Roberts bound is loose here: at 13 nats below the threshold 1,310 alarms a week were measured against a
  bound of 17,700. Only 1 nat is taken back, and only in dry weather, because the tail in rain is heavier.

## A detector that bursts every few seconds

Its bursts were too weak for quarantine, but each one raised a suspicion, so its region logged two
decisions a burst: 11,602 suspicions in the worst week examined (`gammamesh evaluate weeks --trials 6000
--seed 280555 --shard 3185/6000`). `suspect` now stands between suspicions after three in 15 minutes,
which leaves 388. The price is that this region was clear for 39% of its dry time instead of 95%. The
cause remains: such a detector should be quarantined, and that needs a test of its dispersion.
