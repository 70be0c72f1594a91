# A `resume` loses the time correction

**Found by** the independent check of the remaining promises.

**Symptom.** Clocks were once an hour fast. Later the disks are emptied and the region is resumed. All running detectors stay silent for an hour.

**Cause.** Only the log held the correction, so log time stepped back by it, and a detector never stamps a second twice.

**Fix.** Detectors report the correction with their log time (bug-restart-with-clocks-behind.md). A leader whose log has a smaller one
logs it again before it starts a time, so that even the `log_gap` decision is dated right. Shifting the detectors' buffers instead
would have misdated or dropped the counts of the outage.

**Cost.** One more entry before the first reading. It needs upgraded detectors on the nodes' links.

**Test.** `test_a_resume_keeps_a_time_correction_that_only_the_lost_log_held` in `tests/region/test_region_time.py`.
