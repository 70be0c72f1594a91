# A row number was read as the detector's id

Found by an independent check of the operator's tools.

## How it showed

A site file had `id` and `detector_id`, both from 1 to 100, and the counts used the second. `replay` alarmed beside another
detector, with no note.

## Cause

Site files prefer the column `id`, and count files `detector_id`.

## Fix

`_check_alternative_ids` refuses a file in which a value of any other id column is another row's id, until `--column id=NAME`
chooses. A column whose values mostly repeat is exempt, and so are the process names in `survey/detectors.csv`.

## Test

`tests/planning/test_operator_files.py`: `test_a_row_number_that_is_another_detectors_id_is_refused`,
`test_a_third_id_column_is_checked_too`, and the controls beside them.
