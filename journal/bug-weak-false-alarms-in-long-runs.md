# Two weak false alarms in 3.7 city-weeks (one fixed)

- **Found by:** the `false-alarm` campaign at a827fea.
- **Symptom:** Seed 3601064 alarms on 3.5 cps at 385,229 s, with no event nearby. Seed 3601098 alarms on 3.1 cps at 393,376 s, in a shower, beside a counter that reports counts a minute.
- **Cause of 3601098:** Rain lifted that counter to 98 times its level, too far from 60 times for the cleaning stage, which then named it a moving average. Its quarantine took high
  readings for normal, because they may be a source's, and ended. The first released reading, 2,447 counts, passed for a source right under the detector.
- **Fix:** While its readings are smoothed, a counter that was quarantined for counts a minute must read its level to return.
- **3601064** was not traced. No event is near it, so it is one of the chance alarms that P5 budgets for.
- **Tests:** `test_a_counter_that_reports_counts_a_minute_stays_quarantined_in_heavy_rain` in `tests/engine/test_quarantine_release.py`, and both seeds in `tests/known_issues/test_campaign_seeds.py`.
