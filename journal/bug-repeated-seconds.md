# Repeated timestamps were excused or refused by the wrong rule

Found by the independent check of files.

## How it showed

Three finds. Two loggers under one id in 2 s rows became one logger at twice the rate. One counter whose clock
was 0.05% fast refused the whole site. Overlapping downloads with jitter were refused with a wrong cause.

## Cause

Conflicts were excused whenever as many steps were 2 s, which in 2 s rows is all of them, and never otherwise.
Once they were excused, exact repeats were kept too.

## Fix

Exact repeats are removed first. Conflicts are excused only in logs of 1 s rows, up to the skipped seconds
plus what a fast clock adds. Detectors that lose an overlapping reading are listed.

## What failed or was rejected

Removing every exact repeat lost 1% of a jittered log, whose two readings in one second are sometimes equal. A
lone repeat is now kept.

## Test

`tests/planning/test_count_ambiguity.py`: `test_two_loggers_under_one_id_are_refused` and the two tests after
it.
