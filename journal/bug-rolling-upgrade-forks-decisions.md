# A rolling upgrade left different versions of one decision

Found by the independent tester of the operator's tools.

## How it showed

`audit --nodes` found different versions, and a desk that refetched the log served other decisions than its
peer.

## Cause

An old node stored a decision encoded anew, without the fields that it did not know.

## Fix

The scrub rewrites such rows from the log's own bytes.

## Test

`test_a_decision_that_an_earlier_release_stored_incompletely_is_rewritten`.
