# A wide column with a value in every second row got the rows' interval

Found by the independent check of files.

## How it showed

60 s sums in a table of 30 s rows were read as 30 s sums.

## Cause

A column had its own interval only from one value in five rows.

## Fix

Any regular spacing above 1.5 rows counts, as in a long table. Random losses are not regular.

## Test

`tests/planning/test_count_ambiguity.py`: `test_a_sparse_wide_column_has_its_own_interval`.
