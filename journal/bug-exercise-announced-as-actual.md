# An exercise was announced as Actual by a desk that missed it, and during a rollout

**Found by** independent tests of the clients (TL3) and of the operator's tools (TO3).

**How it showed.** A desk that was down during a drill sent an `Actual` all-clear with the drill's threat text, and counted the
incident as an operation. While simulated detectors were replaced, a simulated alarm became `Actual` before any real detector had started.

**Cause.** The rule was written twice, and the copy for notifications ignored the `drill` record. Both copies took any estimate after the
desk's restart for real, although the simulator still ran.

**Fix.** `was_exercise` is the one rule, and `is_exercise` adds only that an incident which a drill leaves uncleared may be real. A desk that
announces a drill's incident as real stores a second `drill` record, so a desk that missed both agrees. An incident is simulated while its
last estimate in every region cites only slots that the plan marks `is_simulated`. One cited real detector, or an unknown citation, leaves the earlier rule by time.

**What failed.** Testing the state `closed` alone: a false alarm whose source is still listed is cleared, but not closed.

**Not fixed.** An incident that a drill leaves open is still `Actual`. Its counts are real, and nothing tells a practice source from a real one.

**Cost.** On a site that once was simulated, the desk reads one stored decision for each old incident that it never announced as real.

**Tests.** `tests/desk/test_exercise_status.py`.
