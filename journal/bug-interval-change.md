# A change of the logging interval by half or less was not noticed

Found by the independent check of files.

## How it showed

Loggers went from 10 s to 15 s sums. Each 15 s sum was dealt over 10 s, 16 healthy detectors were quarantined,
and a source among them was missed. In logs of rates, 60 s means were read as 10 s with gaps.

## Cause

Only steps of over 1.5 intervals were tested, and only by the size of their sums. The empty cells of a wide
table hid the steps too.

## Fix

Eight regular steps that are not a multiple of the usual step are refused, whatever their values. For
multiples the sums still decide, and rates are refused after 32 equal steps. Both tests see only the rows that
have a value.

## What failed or was rejected

Summing each step's distance from the grid fails at exactly 1.5 intervals, where jitter makes the terms
cancel. The chosen interval cannot be the reference either: 10 s and 12 s in equal parts are estimated as 11
s.

## Test

`tests/planning/test_count_ambiguity.py`: `test_any_change_of_interval_is_refused` and the three tests after
it.
