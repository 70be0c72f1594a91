# A 12-hour clock without AM or PM was read as an outage

Found by an independent tester of the operator's tools, as a lead.

## How it showed

A logger that formats its hour with `%I` writes `12:59:59` and then `01:00:00`. The afternoon's rows were put before the morning's,
with a gap of hours between them, and no message named the cause.

## Cause

Rows may be in any order, and only the hour that repeats in autumn was checked for a step back.

## Fix

`check_clock_wraps` refuses a step of one detector's rows between the hours 12 and 1 that runs against the adjacent steps, and that
would be one interval on a 12-hour clock.

A log that crosses midnight and ends before 01:00 still reads as a gap of 12 hours: the same bytes are a valid 24-hour log.
A wrap that falls between two files or blocks for every detector is not seen.

## What failed

- Testing a block's distinct times refused valid files: unordered rows, a table by detector that lacks one row, and loggers 1 s apart.
- Also requiring that the times before and after the step do not overlap missed a 12-hour table by detector, and still refused a valid
  one of several blocks.

Independent testers showed both. `tests/planning/test_count_order.py` has their files.

## Test

`tests/planning/test_count_times.py`: `test_12_hour_clock_without_am_or_pm_is_refused`, and its control
`test_log_or_outage_from_hour_1_to_hour_12_is_read`.
