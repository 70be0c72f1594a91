# `audit` learned a source that arrived in an outage as background

- **Found by:** an independent check of [the search for a local drop](bug-audit-learns-departed-source.md), which made it worse.
- **Symptom:** 300 cps arrived while the nodes were paused for 200 s. `audit` recomputed 6 cps and exited 1.
- **Cause:** The logged onset was 173 s late, so the seconds from which the backgrounds are learned held the source. It lifted the median slot,
  the far slots passed for a drop, and only the seconds with the source were kept.
- **Fix:** A drop must be absolute. Those seconds also end where the rates rise by a listed source's excess, beyond a common factor.
- **Second cause:** With an onset over 10 minutes late, all of those seconds hold the source. After a pause of 1,000 s the onset was 977 s late,
  and `audit` recomputed 5 cps for 300.
- **Second fix:** `find_onset_delays` reads the outages before each onset from the log. The 10 minutes before them are fetched too, and confirm
  a source that the usual ones dispute. On the same files `audit` now recomputes 300.0 cps, and 300.3 through the desk.
- **Rejected:** Using only the earlier minutes. A background may have changed during the outage, which would dispute alarms that pass today.
- **Cost:** Such an alarm needs up to twice the background readings. The evidence has `onset_delays_s`.
- **Limit:** The log shows no silence of under half of the detectors, and the earlier minutes expire with `retention_days`.
- **Test:** `test_a_source_whose_onset_is_logged_late_is_not_in_the_backgrounds` in `tests/desk/test_audit_sources.py`.
  For the second: `test_an_alarm_for_a_source_that_arrived_in_an_outage_is_confirmed` there, which now gives the audit the region's log.
