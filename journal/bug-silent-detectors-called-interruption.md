# Silent detectors were shown as an interruption

**Found by** the browser check.

**How it showed.** Twelve stopped detectors gave `coverage_lost` with the cause `outage`, which needs no
action.

**Cause.** The engine calls more than four silent detectors an outage.

**Fix.** A status gives the cause `detector` for coverage lost while detectors are silent. The logged
cause is unchanged.

**Cost.** None.

**Tests.** `tests/desk/test_current_values.py`:
`test_coverage_that_silent_detectors_lost_is_a_detector_fault`.
