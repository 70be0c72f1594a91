# A quick restart can stamp a second twice

**Not fixed.** The attempt is `experiments/restart_guard.patch`; apply it with `git apply`.

**Found by** the mesh's random fault test; see [mesh-stamping.md](mesh-stamping.md).

**Symptom.** After a restart of under 7 s with a changed clock and two delayed beacons, an acknowledgement covers another count.

**Cause.** The restart guard takes the least delayed beacon as the region's time, which is only a lower bound.

**Attempt.** The guard takes an upper bound: each beacon plus its link's round trip, or plus 3 s without one. The test below then passes.

**Why it is not in the product.** 209 of 400 ordinary restarts (grid, 2% loss, seeds 3330000 to 3330003) then discard four counts,
where the manual promises three. That loses more readings than the fault does. Replicas whose beacons disagree stay uncovered.

**Test.** The expected failure `test_a_quick_restart_with_a_changed_clock_*` in `tests/region/test_known_losses.py`.
