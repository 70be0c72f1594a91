# Faint sources beside a strong one

[The scene](scene-fit.md) has replaced the tests of this design. Their last commit is fbafdb3.

## Problem

A strong source lifts every detector within several hundred metres, each by its own amount. Its
change had the inverse-square law as its prior mean, with a deviation of 50% and more. Three faults
followed:

- A target that arrived within seconds of it was taken for its scatter. In `beside-hotspot`, fcaf8eb
  finds 13 of 69 simultaneous targets within 90 s.
- Far from the source, the law errs by one factor at all detectors (attenuation, buildup), but the
  prior's errors were independent. The change test read that as a weakening, restarted the change
  with the same mean, and read it again. Seeds 900007, 900012 and 900022 took 43 to 47 CPU-seconds,
  against 1 to 4 at fcaf8eb.
- A region two away gets no report. Its field took the common part as rain, and the rest looked
  like a source at the edge of its halo.

## The oracle

It knows the hotspot's level at every detector and its log-normal scatter of 0.2, has 400 s of
counts, and averages a source over one cell and the engine's prior of the strength. 400 hotspots
with 1,600 cells each need 13.4 nats a cell for at most one ghost. The target is 13 m from a
detector and the hotspot has 12,000 cps, as in `distant_hotspot.py`. 200 trials a row.

| Distance | Level | Found at 13.4 nats | At 8 nats |
|---|---|---|---|
| 480 m | 3.3 cps | 200 (at least 98.5%, at 95% confidence) | 200 |
| 420 m | 5.9 cps | 185 | 200 |
| 370 m | 9.8 cps | 40 | 140 |
| 300 m | 21 cps | 0 | 1 |

So the case is decidable; a first guess of 96% was too low. From a level of about twice the target's
strength the oracle fails, and the right answer is a located `undecided`, which
`test_target_within_the_scatter_is_located_and_never_clear` tests.

## Options

| Step | Result |
|---|---|
| A local quadratic level, a median scatter, and a median along rays | About 3 of 8 in the case: level 4.2 for 3.3 cps, scatter 0.25 for 0.2. Lasting ghosts beside a hotspot seen from one side |
| A Gaussian process on asinh(step), with the source's law as its mean (`fringe.py`) | The likelihood ratio accounts for the level's uncertainty. 2 to 6 of 8 missed: the owner often found no step |
| The same fit as the change's prior (`FringePriors`) | The loops end. 900007 and 900012 take 3 to 5 CPU-seconds |
| Leave a peak's neighbors out of the fit; a known source's onset needs no test against rain; a neighbor's companion does not merge as fringe | 8 of 8 on seeds 0 to 3, and on 9 of seeds 0 to 10 |
| A track that the fringe explains is replaced by a distant source | Removes a ghost of 26 cps at a halo's edge (seed 2) |
| An additive smooth term | Removes the ghost between two hotspots in `bad_counters.py`, seed 1. By itself 8 of seeds 0 to 10 |
| A threshold that falls from 10 nats at 60 s to 7 at 240 s | 10 of seeds 0 to 10, which were tuned on |
| Rates from before the start of every change that overlaps the onset | Seed 19 had a step of -3.8 cps at a real source, and then a duplicate |

On seeds 21 to 30, which were not tuned on, all 80 targets alarm. In `beside-hotspot`, seeds 900000
to 900051, 100 of 156 targets alarm within 90 s (56 to 72%), against 53 at fcaf8eb:

| Target after hotspot | Targets | Now | fcaf8eb |
|---|---|---|---|
| 0 s | 69 | 49 | 13 |
| 1 to 15 s | 27 | 11 | 4 |
| 16 to 100 s | 18 | 14 | 9 |
| later | 42 | 26 | 27 |

Without a second source, 5,000 single tests of simulated fringes (scatter 0.1 to 0.3) exceeded 0
nats 34 times, 2 nats 8 times, 4 nats 3 times, 5 nats once and 6 nats never. The rate at 7 nats,
about 5e-5 a region, is extrapolated from these. Scatter with heavier tails was not measured.

## What failed

- Requiring a source to beat one faulty detector. Beside a detector the margin levels off between -2
  and 0 nats. A fault within the test's 400 s is rarer than the ghost budget, so 3 nats are allowed.
- Delaying an edge track by 20 s without replacing it. Its estimate stayed in its local optimum.
- Marking every compact track as a companion when a distant source is added. It kept a ghost from
  merging for 200 s (`hotspot`, 900034), and the fault that it hid was the wrong baseline.
- A 41-point Gauss-Hermite rule in the oracle. Its nodes were wider apart than the counting noise,
  and it found more targets at 300 m than at 370 m.

## Open

- A region two away could publish the edge of a fringe as a lasting duplicate (`distant_hotspot.py`,
  seed 26). [fringe-attribution.md](fringe-attribution.md) has the fix.
- A companion that stays a suspect can lose its position before the cells around it are listed as
  unverified, at 900 s. The verdict stayed `undecided` for 9,000 s in both such runs.
