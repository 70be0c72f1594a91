# A logger's uptime column was preferred to its timestamps

Found by the independent check of files.

## How it showed

With `DateTime,Time (s),Counts`, files were aligned by each logger's uptime, and a source was missed or
misplaced.

## Cause

Time columns were ranked by name alone, and `Time (s)` normalizes to `time_s`, the first name.

## Fix

The first row's cells rank them: a date with a time, or a Unix time, comes first. A wide table's `time_s`
keeps its rank, since its rows align the detectors already. Columns that are not read are listed. Cost: a long
table with both kinds now gives Unix times.

The first fix took any first row at midnight for a bare date, and so preferred a local column to a UTC one.
Only a date column is now read that way.

## Test

`tests/planning/test_count_ambiguity.py`: `test_a_date_with_a_time_dates_the_row`.
