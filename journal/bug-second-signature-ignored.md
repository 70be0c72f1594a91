# A second handover signature stored nothing and kept the name

Found by an independent check of the console.

## How it showed

Signing again within 60 s said "Handover signed", and the next note had the old name. A changed name did not
reach the other desk's tab.

## Cause

The desk took the signature for a repeat, so the count that ends a name did not rise.

## Fix

A request with its own `Idempotency-Key` is never taken for a repeat. Names are passed to the tabs of the same
desk and to linked tabs of the other.

## Test

`tests/desk/console/test_sessions.py`: `test_each_signature_is_stored_and_clears_the_name`,
`test_a_changed_name_reaches_the_other_desks_tab`.
