# Adding a district ended the alarm of a source that still stood in it

**Found by** an independent test of the tools, in 3 of 3 runs.

**How it showed.** A region listed 300 cps, 90 m beyond its last detectors. A district was added there, and the incident ended as `handed_over` while that district
calibrated. Nobody listed the source again.

**Cause.** A region left a source that lay well outside it once the neighbor's detectors reported. That rule is from before reports were relayed.

**Fix.** It also needs a report of a source that explains the track's counts, or a neighbor's acceptance there.

**Cost.** The fringe of a source whose report never arrives stays listed.

**Not covered.** The new district still learns the source as background, so the first region keeps the incident.

**Test.** `tests/engine/test_unlisted_handover.py`.
