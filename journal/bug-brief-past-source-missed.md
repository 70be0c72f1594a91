# A strong source that came and went within one page of an outage never alarmed

**Found by** a rerun of `known_source_quiets_visit_outside_hours.py`, which timed out at some wall-clock times, and by an independent
check of the core.

**How it showed.** 40 cps stood for 25 s while the detectors were cut off. In 3 of 6 live runs the region gave only `suspect`. In the
engine, with 5 to 25 s of 12 to 300 cps at eight phases, 23 of 48 sources had no alarm; all alarmed on timely readings.

**Cause.** Late readings were tested for a standing source only from the end of each 32 s page on. One that had left by then fits a
step badly, and failed the alarm test.

**Fix.** After the page's own tests, a standing source is also tested at the end of each 4 s that stand out, the latest first, so that its
estimate has its whole stay. 47 of 48 alarm. Paths are tested before that, so a passing source is not taken for two standing ones, as it was in
an earlier attempt: 32 passages gave the same incidents before and after.

The alarms exposed a second fault. 4 of 8 sources of 300 cps were then restated as 5 to 10 cps, 27 to 67 m away. The rain field had been fitted
with their excess still in the model, so it lay 10% low, and the difference passed for a remainder. `Tracker.change` now fits it without a past source.

**What failed.** Starting the change's span at the last sighting: the field was still low. Refitting a known track in the test of
its past page did not correct the case below.

**Cost.** Up to eight more fits for a late page that has a high detector.

**A third fault.** The test of the present accepted a diluted rise from the first detectors of a backfill: 3 cps, 38 m from 40 cps.
A rise that the last 16 s do not show now waits for the test of its own page.

**Test.** `test_a_brief_source_in_an_outage_is_located_at_any_phase` in `tests/engine/test_backfill.py`.
