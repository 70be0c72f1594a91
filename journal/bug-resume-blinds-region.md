# After `resume` a region was blind for 0.6 s for each lost decision

Found by the independent check of recovery.

## How it showed

With 260 lost decisions, an alarm took 160 s.

## Cause

Each lost sequence took a log entry and a reply of its own, before any reading.

## Fix

One entry or reply stands for up to 1,024 of them.

## Test

`test_a_region_alarms_soon_after_a_resume_that_has_lost_thousands_of_decisions`.
