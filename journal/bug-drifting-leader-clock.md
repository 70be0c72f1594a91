# One drifting clock shifts its region

**Found by** the independent check of the core. The simulation's drifts stopped at 0.4%, just under the slew limit.

**Symptom.** The leader's clocks gain 2%. Stamps are up to 8 s off, the halo is dropped, and the right clocks are flagged.

**Cause.** Log time ran on the leader's monotonic clock. Slewing corrects 0.5% at most, and a step waited 10 minutes, because the
leader's own wall clock agreed.

**Fix.** Clock replies carry the monotonic time. The leader removes from log time whatever a majority of the monotonic clocks
has gained or lost against its own, beyond the samples' errors (`region/drift.py`). Wall clocks cannot show this: two that ramp look the
same, and must have no effect. Resigning instead would hand the accumulated error to the next leader. A replica that finds itself
drifting samples more often.

At first only the leader sampled more often, and a follower that gained 5% still misdated its detectors' readings.

**Cost.** Samples every 20 s, not 60 s: by their sizes, under 3 B/s more on each replica link.

## Oscillators that are 20% off

With samples every 10 s, such a node was up to 6.4 s off. Each row has 12 simulated runs of 200 s: 20% fast or slow, leader or follower, and three
times of onset (seeds 4420112 to 4420123, 2% loss).

| Design | Runs over 2 s off after the first 30 s | Worst | Runs with misdated readings |
|---|---|---|---|
| Every 10 s while drifting | 12 | 6.4 s | 9 |
| An interval for each peer, which drops to 2 s after a sample that shows drift, and otherwise grows by half | 5 | 5.7 s | 5 |
| That, and a peer's drift is kept until a majority has been sampled since (chosen) | 2 | 3.1 s | 1 |

The second row showed a leak: the leader discarded a peer's drift whenever it sampled that peer twice before the other. The two runs that remain are
20% slow. At 6 and 10%, no node of 12 runs was over 1.5 s off. Healthy regions send as many clock messages as before (167 to 198 in 300 s, against 175 to 192).

Not built: extrapolating the measured rate, because a suspend looks like a huge rate. Noticing a sudden change from the arrival times of log entries, because
they vary by 3 s at 10% loss. So a sudden change still goes unseen for up to 20 s. Sampling every 8 s would cover 20%, for about 6 B/s more on each link.

**Tests.** `test_one_fast_drifting_oscillator_*` and `test_an_oscillator_that_fails_*` in `tests/region/test_region_time.py`.
