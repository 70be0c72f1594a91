# One bit of an index hid acknowledged readings

Found by a second independent check of the core.

## How it showed

`/readings` reported 200 of 200 readings absent, with no gap in the health view.

## Cause

Queries selected segments by an index that has no checksum.

## Fix

Two indexes hold each span, and a query reads both.

## Test

`test_a_damaged_index_hides_no_segment`.
