# A linked directory of logs was neither read nor listed

Found by the independent check of files.

## How it showed

`replay` reported no incident for a source in the linked period.

## Cause

`Path.rglob` does not enter links, and the link was then dropped as a directory.

## Fix

The walk follows links, enters each real directory once, and refuses one that it cannot list.

## Test

`tests/planning/test_count_ambiguity.py`: `test_linked_directories_are_read_once`.
