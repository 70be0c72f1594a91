# Sums of 1.3 s were archived as seconds

Found by the independent check of files.

## How it showed

The archive held 39 cps for a true 30. A lead of another check: lines polled every 0.7 s were refused as too
fast.

## Cause

Each step was judged alone, and anything from 0.75 s to 1.5 s passed.

## Fix

The steps' total drift from the grid of seconds decides, in which jitter cancels. Lines are held while it is
over 12% but within what jitter explains.

## Test

`tests/runtime/test_stream_formats.py`: `test_lines_of_another_period_are_not_sent`,
`test_lines_that_a_gateway_polls_are_all_sent`.
