# Renaming a known source made an acknowledged alarm escalate

Found by an independent check of the console.

## How it showed

"Escalated: no response for 84 s" followed a rename.

## Cause

An exceeded limit was keyed by the version, so each edit made it a new one.

## Fix

The key is the first version with the same limits, apart from name and expiry.

## Test

`tests/desk/test_known_source_order.py`: `test_renaming_keeps_the_acknowledgement_of_an_exceeded_limit`.
