# `coverage --counts` took the wrong first minutes

Found by the independent check of files.

## How it showed

Two finds. With one logger 15 minutes early, all land was blind. Files whose names did not sort by time were
refused for a wrong timestamp.

## Cause

The backgrounds came from the 600 s after the earliest row of any detector. And each file that was the
earliest so far added its own first minutes.

## Fix

A detector with too few readings is measured in the following periods. A first pass over the files' heads
finds the earliest row, which doubles the time to read them.

## Test

`tests/planning/test_count_ambiguity.py`: the last two tests.
