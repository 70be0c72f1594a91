# A file without a unit took that of the detector's other files

Found by the independent check of files.

## How it showed

A file of 10 s sums under `counts`, among files of `cps`, was read at ten times its rate and opened a false
incident.

## Cause

Unlabelled rows took the stated unit while they were under a quarter of all rows, or if that unit was `sum`.

## Fix

The share is gone. Unlabelled rows share the stated unit only if their mean fits no other unit better.
Otherwise the import is refused at their first line.

## What failed or was rejected

Refusing every mixture would refuse one empty cell in a unit column, and `counts` beside `cps` at 1 s, which
mean the same.

## Test

`tests/planning/test_count_ambiguity.py`: `test_a_file_of_sums_does_not_take_the_unit_of_another`.
