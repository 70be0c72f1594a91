# A running total of 8 bits was archived as counts

Found by the independent check of files.

## How it showed

The archive held a mean of 127 cps for a true 30.

## Cause

It fell too often for a total, and anything that was neither smooth nor a total passed for counts.

## Fix

Values that are four times as dispersed as their steps, modulo a power of 2 or 10, give no reading. They are
not converted, because a source could wrap the register within a second.

The first fix dropped up to 84 s of a passing source, whose smooth fall has steady steps modulo the register.
The steps must now be as steady as counts, and the values must rise at least once.

## Test

`tests/runtime/test_stream_formats.py`: `test_a_total_that_wraps_often_gives_no_wrong_count`.
