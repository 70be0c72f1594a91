# `coverage --counts` averaged misreported counts

Found by an independent check of the operator's tools.

## How it showed

With 30 of 100 counters stuck, 82% of the site was covered, as if they were healthy; with them dead, 56%. One row of 65,535 gave
0%.

## Cause

`_measure_backgrounds` took raw means, and the importer cleans only rows of over a second.

## Fix

Each region's counts pass through `clean_calibration`, as in `plan --counts`. That costs one cleaning of 10 minutes of counts per
region.

## Test

`tests/planning/test_operator_files.py`: `test_coverage_takes_misreported_counts_as_missing`.
