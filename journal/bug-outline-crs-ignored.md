# Open: outlines in another projection are ignored

Found by an independent tester of the operator's tools.

## How it showed

Site and outlines were both in Web Mercator. Water over half the site gave `excluded_m2` 0, with no note.

## Cause

`read_outlines` ignores the GeoJSON member `crs`, and takes all but degrees for site metres.

## Fix

None yet: it should convert from the stated system. Outlines in degrees work.

## Test

`tests/known_issues/test_open_operator_tools.py`: `test_outlines_are_converted_from_their_stated_crs`, expected to fail.
