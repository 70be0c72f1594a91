# A 12-hour clock without AM or PM was read as an outage

Found by an independent tester of the operator's tools, as a lead.

## How it showed

A logger that formats its hour with `%I` writes `12:59:59` and then `01:00:00`. The afternoon's rows were put before the morning's,
with a gap of hours between them, and no message named the cause.

## Cause

Rows may be in any order, and only the hour that repeats in autumn was checked for a step back.

## Fix

`_check_12_hour_clock` refuses a step between the hours 12 and 1 that runs against the order of the other rows, and that would be one
interval on a 12-hour clock. It sees each distinct text once, so a table by detector that really spans 01:00 to 12:59 is read, unless a
block of the file starts in mid-span. It is then refused, and the message says to sort it.

A log that crosses midnight and ends before 01:00 still reads as a gap of 12 hours: the same bytes are a valid 24-hour log.

## What failed

The step alone refused valid files: unordered rows, a table by detector that lacks one row, and loggers 1 s apart. An independent tester
showed these. The block must now have only the hours 1 to 12, and that day's times before and after the step must not overlap.
A 12-hour log of over 12 hours overlaps, and is refused only if it repeats a timestamp. `tests/planning/test_count_order.py` has the valid files.

## Test

`tests/planning/test_count_times.py`: `test_12_hour_clock_without_am_or_pm_is_refused`, and its control
`test_log_or_outage_from_hour_1_to_hour_12_is_read`.
