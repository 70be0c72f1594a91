# The planted `fsync` bug lost nothing at its one power cut

Found in a full run of the tests.

## Cause

The script cut the power once, 23 s after writes began to take 6 s. Of the cuts at 18 to 30 s, 7 lose an acknowledged reading
with the bug planted, and 8 did at b058fcf. Changes of timing had moved 23 s out of that set.

## Fix

The script keeps that cut, and adds five at 24 to 28 s. The real code must pass all six.

## Test

`lose_power_with_slow_disks` in `tests/evaluation/history/test_planted_bugs.py`.
