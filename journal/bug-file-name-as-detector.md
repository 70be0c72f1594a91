# A file's name was taken for the detector, against its directory

Found by the independent check of files, as a suspicion.

## How it showed

With numeric ids, `17/1.csv` was read as detector 1.

## Cause

The first name that matched an id won.

## Fix

A `Detector:` line decides. Otherwise two different ids are refused.

## Test

`tests/planning/test_count_ambiguity.py`: `test_a_file_and_a_directory_that_name_two_detectors_are_refused`.
