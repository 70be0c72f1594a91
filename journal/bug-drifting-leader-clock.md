# One drifting clock shifts its region

**Found by** the independent tester of the core. The simulation's drifts stopped at 0.4%, just under the slew limit.

**Symptom.** The leader's clocks gain 2%. Stamps are up to 8 s off, the halo is dropped, and the right clocks are flagged.

**Cause.** Log time ran on the leader's monotonic clock. Slewing corrects 0.5% at most, and a step waited 10 minutes, because the
leader's own wall clock agreed.

**Fix.** Clock replies carry the monotonic time. The leader removes from log time whatever a majority of the monotonic clocks
has gained or lost against its own, beyond the samples' errors (`region/drift.py`). Wall clocks cannot show this: two that ramp look the
same, and must have no effect. Resigning instead would hand the accumulated error to the next leader. A replica that finds itself
drifting samples every 10 s.

At first only the leader sampled more often, and a follower that gained 5% still misdated its detectors' readings.

**Cost.** Samples every 20 s, not 60 s: by their sizes, under 3 B/s more on each replica link.

**Test.** `test_one_fast_drifting_oscillator_*` in `tests/region/test_region_time.py`.
