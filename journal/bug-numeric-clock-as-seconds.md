# Numbers in a time column were read as seconds whatever they meant

Found by the independent check of files.

## How it showed

`Date,Time` with 83000 for 08:30:00 ignored the date and gave false outages. `Time (m)`, `2603011405` and a
separate AM/PM column were misread too, and a date with `00:00:00` was refused.

## Cause

Any number that was not six digits fell through to seconds, and so did any unknown unit.

## Fix

Five or six digits that are all valid times of day are read as such. The other forms are refused with their
cause.

## Test

`tests/planning/test_count_ambiguity.py`: `test_a_date_with_a_time_dates_the_row`,
`test_a_time_with_two_readings_is_refused`.
