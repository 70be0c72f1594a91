# A brief source in a long scoring lag passed for a bursting counter

The work on [scoring lags](scoring-backlog.md) knew of this, and no test showed it. A source of 20 cps that stayed for 6 s, while the engine was over 16 s behind beside another source,
had its nearest detector quarantined on 14 of 24 sites. On one of them it never alarmed, although it did when scored on time.

## Cause

Such an engine reviews only the ends of pages. There, a rise that has already ended fits a burst of one counter best. The lag's seconds are rerun afterwards, but the rerun inherits the quarantine, and so lacks that detector.

## Fix

Marking seconds as late now withdraws every fault and harmless change that rests on them, as the arrival of late readings does. Nothing is accepted again until the late pages are tested.
The leader, the followers and a rebuild all mark the lag's seconds in the same way.

The proposed fix was to rerun from a state before the lag, but no such state is kept. My first test passed without the fix, because the other detectors usually suffice for an alarm.

## Cost

A true fault that was found during a lag is found again after its rerun.

## Test

`test_a_brief_source_alarms_after_a_long_lag_beside_another_source` in `tests/engine/test_late_review.py`
