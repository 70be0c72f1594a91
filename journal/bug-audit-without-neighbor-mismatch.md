# `audit --nodes` reported a mismatch when a neighbor's copy was absent

Found by an independent check of the operator's tools.

## How it showed

An intact alarm at a border gave status 1 and "464 cited readings are missing" without the neighbor's nodes, or with an earlier
backup of one.

## Cause

A copy that was not given counted as one without the readings.

## Fix

`_check_cited_regions` makes that bad input (status 2), and names the region. Damaged or differing copies, and readings missing
from a copy that reaches their time, remain mismatches once every cited region is given.

## Test

`tests/desk/test_audit.py`: `test_an_audit_without_a_current_copy_of_a_cited_neighbor_is_bad_input`.
