# A simulated incident was sent as Actual

**Found by** a review of bug-alarm-after-drill-stays-exercise.md, whose fix caused it.

**How it showed.** An incident that was open when its plan became real was announced as a real one.

**Cause.** The desk did not distinguish a drill on real counts from a site with simulated detectors.

**Fix.** Notices record which it was. At its first real start a desk stores a `simulation_end` record, which its peer
copies. Those incidents stay an exercise until one has an estimate from later readings, or its region still lists it on
90 s of them.

**Rejected.** Keeping them an exercise for good: during a rollout some detectors are real, and a real source among them
would never be announced.

**Cost.** Such a source is announced 90 s after that start. A simulated one that its region still lists by then is
announced too.

**Tests.** `tests/desk/test_simulation_end.py`.
