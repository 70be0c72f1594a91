# A high detector alarmed when a source arrived elsewhere

Found by the independent check of clients.

## How it showed

One detector read three times its level, and was not yet quarantined when a 35 cps source arrived 111 m away. It
became an incident of 3 cps, dated by that arrival.

## Cause

The test for a second source compares the counts since a region's step with the model's rates before it. The model
lacks an undecided rise, so the whole rise seemed simultaneous, and a fault is unlikely to be that. The finder's restart
only delayed the quarantine; the guess that it had lost the onset was wrong.

## Fix

At a detector that was already high before the step, a source must beat the fault by the alarm threshold. Leaving that
detector out was tried first, but then it cannot be a suspect either.

Cost, for 100 target sources that arrive 5 to 40 s before the strong one: 93 alarm within 90 s of it instead of 94, at a
median of 12.5 s instead of 8.

During a backfill, which delays the quarantine, it still alarmed in 2 of 48 runs: the fit of a sum of sources lacked that rule.
A source of the sum is now never certain at such a detector.

## Test

`test_a_high_detector_does_not_alarm_when_a_source_arrives_elsewhere`, and
`test_a_high_detector_does_not_alarm_when_a_source_arrives_during_a_backfill`.
