# Open: a source where one in the calibration was removed raises no alarm

Found by an independent tester of the operator's tools.

## How it showed

A 35 cps source in the calibration was listed and removed, the plan was revised with new counts, and the circle was accepted. A
source of 5 or 10 cps there then became `unverified`, and raised no alarm in 1,200 s. After an unlisted 10 cps source, a replay
was `clear` over the next one.

## Cause

The engine stores the removal as an obstruction (`add_obstruction`), so the levels keep the source, and the next arrival ends that
obstruction. A node with a checkpoint never loads a new calibration.

## Fix

None, and none has been tried. A drop within a calibration peak's circle should lower the levels. `plan --revise --counts` and the
deployment page now say that a region that has run keeps its backgrounds.

## Test

`tests/known_issues/test_open_removed_calibration_source.py`, expected to fail.
