# A revision without the height column reset the heights

Found by an independent check of the operator's tools.

## How it showed

Eight detectors at 30 m were moved to 4 m.

## Cause

`read_site` filled in the default, so a revision could not tell an absent column from a stated one.

## Fix

`Site.has_heights` records that, and planned detectors keep their heights.

## Test

`tests/planning/test_operator_files.py`: `test_a_revision_without_the_height_column_keeps_the_heights`.
