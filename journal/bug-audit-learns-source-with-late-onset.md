# `audit` learned a source that arrived in an outage as background

- **Found by:** an independent tester of [the search for a local drop](bug-audit-learns-departed-source.md), which made it worse.
- **Symptom:** 300 cps arrived while the nodes were paused for 200 s. `audit` recomputed 6 cps and exited 1.
- **Cause:** The logged onset was 173 s late, so the seconds from which the backgrounds are learned held the source. It lifted the median slot,
  the far slots passed for a drop, and only the seconds with the source were kept.
- **Fix:** A drop must be absolute. Those seconds also end where the rates rise by a listed source's excess, beyond a common factor.
- **Limit:** The onset itself stays late. If it is over 10 minutes late, all of those seconds hold the source, and the alarm is still disputed.
- **Test:** `test_a_source_whose_onset_is_logged_late_is_not_in_the_backgrounds` in `tests/desk/test_audit_sources.py`.
  For the limit: `test_an_alarm_for_a_source_that_arrived_in_an_outage_is_confirmed` there (expected to fail for an outage of 700 s).
