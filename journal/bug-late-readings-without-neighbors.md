# Late readings were tested without their neighbors' readings

Found by the independent check of the core.

## How it showed

After a cut of 900 s, 0 of 4 sources beside the cut-off detectors alarmed, and the region was `clear`.

## Cause

The engine had dropped those pages, so the late readings stood alone, and one detector never alarms.

## Fix

The scorer reads the pages around late readings from the archive. The finder's script now has 3 of 4 alarms,
and passes.

## Test

`tests/region/test_late_context.py`.
