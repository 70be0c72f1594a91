# After any acceptance the verdict alternated for hours

Found by the independent tester of the operator's tools.

## How it showed

`clear` and `undecided` took turns about every 16 s.

## Cause

Accepted cells were waived at each page's end, but counted as overdue at the next review.

## Fix

The test for overdue onsets leaves out accepted cells.

## Test

`tests/engine/test_accepted_verdict.py`.
