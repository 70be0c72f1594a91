# A source that arrives in a gap with a neighbor's stronger one does not alarm

**Now.** [The scene](scene-fit.md) replaced the modules named below, and the tests that were expected to fail pass.

- **Found by:** an independent check of the core, in a recorded run under faults. 2287582 has it too.
- **Symptom:** A region's detectors had no power for 40 s. Meanwhile 35 cps arrived there, and 500 cps 135 m away in the next region. The first alarmed only after
  the second had left. With both standing, it had no alarm in 14 minutes, on 3 of 3 seeds. The region is `undecided`, and later lists the source as `unverified`.
  Gaps of 30, 40 and 70 s miss it, and gaps of 50 and 104 s do not. Without the gap it alarms in 5 s.
- **Cause:** By reading only: its step has the strong source's onset, so `Tracker.is_fringe` takes it for that fringe.
- **Fix:** None was tried.
- **Test:** `tests/known_issues/test_open_gap_beside_neighbor.py`, expected to fail.
