# A UTC offset in minutes was read as hours and minutes

Found by the independent check of files.

## How it showed

`utc_offset` -300 became -03:00, so all times were two hours off. `3600` was ignored without a word.

## Cause

The pattern took three digits as H MM, and a zone cell that matched nothing counted as empty.

## Fix

Three bare digits are no offset, and a numeric zone that is not understood is refused unless `--time-zone` is
given.

## Test

`tests/planning/test_count_ambiguity.py`: `test_a_time_with_two_readings_is_refused`.
