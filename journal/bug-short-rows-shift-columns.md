# Rows that lacked a cell shifted the columns after it

Found by the independent check of files.

## How it showed

A gateway left out a dead detector's cell. All later detectors took their neighbor's counts, and a source was
36 to 50 m off.

## Cause

Short rows were padded on the right.

## Fix

A row that does not reach every column that is read is skipped and reported. Cost: a writer that trims
trailing empty cells loses those rows too, with the same message, because nothing in the row tells the two
apart. One case of `test_saved_forms_give_the_same_counts` asserted the padding, and now has its delimiter.

## Test

`tests/planning/test_count_ambiguity.py`: `test_a_short_row_is_skipped_and_reported`.
