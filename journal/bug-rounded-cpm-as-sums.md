# Rounded counts per minute were read as sums

Found by the independent check of files.

## How it showed

Whole cpm every 10 s in a column `value` gave six times the rate, and the region was never `clear`.

## Cause

Whole numbers were cpm only if all shared the divisor 60 / N. Any other dispersion above 0.7 meant sums.

## Fix

They are refused if the dispersion of the undisturbed rows is that of cpm and too high for sums, as the documented
table says.

## What failed or was rejected

Between about 40 s and 85 s the two dispersions are too close to tell apart, and the column needs its name.

Reading them as cpm was the first fix. The check of that fix showed noisy sums of the same dispersion, so
such a file is now refused.

## Test

`tests/planning/test_count_ambiguity.py`: `test_rounded_minute_rates_are_not_sums`.
