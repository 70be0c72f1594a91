# A serial number in a file's name was read as its date

Found by an independent check of the operator's tools.

## How it showed

`SN-24100000_2026-03-01.csv` was refused as not named after a detector.

## Cause

The name was cut at the first match of `DATED_NAME_PATTERN`, which eight digits satisfy.

## Fix

Of the prefixes before each match, the longest that is a detector's id is used.

## Test

`tests/planning/test_operator_files.py`: `test_a_dated_file_name_may_start_with_an_eight_digit_serial_number`,
`test_a_dated_file_name_belongs_to_the_longest_id`.
