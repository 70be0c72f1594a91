# Coverage stayed too high under `clear`

**Found by** the browser check.

**How it showed.** With every 14th detector stopped, it stayed 7 to 19 points too high.

**Cause.** It came from the last decision, which is renewed only for 15 points.

**Fix.** A current health report that followed that decision takes precedence if it is worse. An earlier
one may be from the calibration.

**Cost.** None.

**Tests.** `tests/desk/test_current_values.py`:
`test_clear_shows_coverage_that_was_lost_after_its_decision`.
