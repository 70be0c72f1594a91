# A 12-hour clock without AM or PM was read as an outage

Found by an independent check of the operator's tools, as a suspicion.

## How it showed

A logger that formats its hour with `%I` writes `12:59:59` and then `01:00:00`. The afternoon's rows were put before the morning's,
with a gap of hours between them, and no message named the cause.

## Cause

Rows may be in any order, and only the hour that repeats in autumn was checked for a step back.

## Fix

`check_clock_wraps` refuses a step of one detector's rows between the hours 12 and 1 that runs against the adjacent steps, and that
would be one interval on a 12-hour clock.

That missed a wrap between two files or blocks, where hourly rotation puts every one, and a wrap at midnight alone. A further check
lost a source to it. `ClockUsage` takes the times of the whole log, in any order. It refuses one that has only the hours 1 to 12 and no AM or PM,
if a 12-hour clock would close a gap to within one step between rows. A 24-hour log with exactly such a gap is refused too.

A log from noon until after midnight still passed, if 01:00 began a file: its noon hour sorts right after 11:59 PM, so no gap began there.
The last row before the wrap now counts, whatever follows it. A log that lies within one half day, or is exactly 00:00 to 12:00 in
several files, has the same times as a valid one, and is read on a 24-hour clock.

A further check had a valid log refused: 09:00 to 11:59, and 12:00 to 12:59 of the next day. A 12-hour logger that runs from 21:00 to 00:59
writes the same bytes, so no reader can read both correctly, and the refusal stays. A `T` or an offset proves nothing, since `hh` for `HH` gives both.
Parquet's timestamp and time types were refused too, with advice that cannot be followed. They are numbers, and are now trusted like Unix times.

## What failed

- Testing a block's distinct times refused valid files: unordered rows, a table by detector that lacks one row, and loggers 1 s apart.
- Also requiring that the times before and after the step do not overlap missed a 12-hour table by detector, and still refused a valid
  one of several blocks.

Independent checks showed both. `tests/planning/test_count_order.py` has their files.

## Test

`tests/planning/test_count_times.py`: `test_12_hour_clock_without_am_or_pm_is_refused`, and its control
`test_log_or_outage_from_hour_1_to_hour_12_is_read`. The last four tests of `tests/planning/test_count_order.py` have several files,
the two equal logs, and Parquet.
