# A calibration that ended in the future blinded its region

Found by the design review and the independent check of files.

## How it showed

`plan --counts` with a recent log in local time east of UTC, and no `--time-zone`. The region took readings
but logged no decision for hours, and was not unwatched. A 105 cps source raised no alarm.

## Cause

The engine scores only seconds after its state's `time_s`, and nothing compared that with the log's time. A
wrong clock on the logging or planning machine does the same, and so does a split after a clock correction.

## Fix

`plan` refuses a calibration that ends over 900 s ahead, since the last row of a log may reach that far. That
cannot help stored calibrations, or a planning machine whose own clock is wrong. So the scorer also compares
the state with the log: one that is over 30 s ahead keeps its background, quarantines and acceptances, and is
dated at the log's time. Its accepted changes are dropped with their excess, so that they are tested again.
The cost is one more construction of the engine, once.

## What failed or was rejected

Shifting every time in the state was not built: each new field would have to join that list, and a forgotten
one would fail silently. Paging as unwatched was not needed once the region scores.

## Test

`tests/region/test_future_state.py`, and `test_plan_refuses_a_calibration_that_ends_in_the_future`.
