# Percentages without their unit were read as efficiency factors

Found by an independent check of the operator's tools.

## How it showed

With `Efficiency` values of 100, a source of 20 cps was reported as 0.2 cps, and the whole site as covered.

## Cause

100 is within the range of a factor.

## Fix

A median of 50 to 150 is refused, until the header has `(%)` or `--column efficiency=NAME` confirms the factors. Percentages with
a lower median are still read as factors.

## Test

`tests/planning/test_operator_files.py`: `test_efficiencies_near_100_need_a_unit_or_confirmation`.
