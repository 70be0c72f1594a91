# Open: `--replace NODE` keeps the region key

Found by an independent tester of the operator's tools.

## How it showed

Every detector's tag key still derived from the revoked node's plan file. This was shown on plan files; a forgery also needs a
valid link key.

## Cause

`derive_region_key` has no generation.

## Fix

None, and none has been tried. Nodes restart before detectors, so they would need both keys during a rotation, which changes the
plan format.

## Test

`tests/known_issues/test_open_operator_tools.py`: `test_a_replaced_nodes_region_key_is_revoked`, expected to fail.
