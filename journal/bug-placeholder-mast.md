# A placeholder in the mast column made the site one witness

Found by an independent check of the operator's tools.

## How it showed

With `NULL` as every detector's mast, the site was blind and never `clear`, and a target source alarmed after up to 192 s.

## Cause

Any text was taken for a mast's name.

## Fix

Markers of a missing value mean no mast. Another value on 8 or more detectors over more than 100 m gets a note. If those are most
of the site, it is refused until `--column mast=` settles it. An existing plan is corrected by a revision with a corrected column.

## Test

`tests/planning/test_operator_files.py`: `test_a_missing_value_marker_is_no_mast`,
`test_a_mast_that_spans_the_site_needs_confirmation`, `test_a_mast_that_spans_a_district_is_reported`.
