# `audit` rejected an alarm that a split passed on

**Found by** the checks of the earlier audit fixes.

**Symptom.** The new region's first alarm had intact readings, and its recomputed estimate was a mismatch.

**Cause.** The transferred detectors' earlier readings are archived under the parent region. Only a few distant halo detectors had a
background, and the audit fitted the source to those.

**Fix.** A source is recomputed only if the detectors with a background hold half of its squared excess. That also covers any other
cause of missing backgrounds near it. The exact checks of its readings remain.

**Cost.** Without a calibration, such an alarm reads "not recomputed".

**Test.** `tests/desk/test_audit_after_split.py`.
