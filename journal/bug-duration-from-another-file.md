# Rows without a measuring time took the median of other files

Found by the independent check of files.

## How it showed

60 s sums in a file without a `duration` column got the 10 s that another file stated: six times the rate, and
a false incident.

## Cause

The median filled every row without a statement, and any statement switched off the test for a changed
interval.

## Fix

Such rows are refused if their values fit their own step better than the median, and they pass the test for a
changed interval.

## Test

`tests/planning/test_count_ambiguity.py`: `test_a_file_does_not_take_the_duration_of_another`.
