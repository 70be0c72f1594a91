# An alarm that is restated after a clock correction fails its audit

**Found by** the independent tester of the core.

**Symptom.** With an alarm open, all node clocks are an hour ahead and are corrected. The next `evidence_gap` decision dates the
batches from before the fault an hour early, and `audit` reports them as missing.

**Cause.** A decision has one `time_correction_s` for all its times, also those from before the correction began. The audit read
the batches under it. That fails for halo readings, which are in site time, and wherever the shifted seconds are negative.

**Fix.** A citation names the decision that first made it, and the audit reads it under that decision's correction.

**Not fixed.** The restated `batches` and `first_s` still show log time less the new correction. These fields admit no fix:
release 2287582 documents that adding `time_correction_s` to any time of a decision gives log time, which determines their values.
The incident that a desk derives from them is fixed (bug-correction-backdates-incident.md).

**Cost.** The audit reads each cited earlier decision.

**Tests.** `test_an_alarm_that_is_restated_after_a_correction_*` in `tests/region/test_corrected_time.py`; the one of the shown
seconds is expected to fail.
