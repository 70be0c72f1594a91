# `export` with an earlier plan omitted readings

Found by an independent check of the operator's tools.

## How it showed

After one move, it wrote 20,806 of 20,940 readings with status 0, or raised IndexError if an alarm cited the new slot.

## Cause

`ArchiveReader` dropped the slots that the plan lacks.

## Fix

A reading of such a slot in the period is refused, with a request for the current revision.

## Test

`tests/runtime/test_export.py`: `test_an_export_refuses_a_plan_that_lacks_an_archived_slot`.
