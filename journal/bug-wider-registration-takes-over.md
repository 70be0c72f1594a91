# A second known source took over an incident without asking

Found by an independent check of the console.

## How it showed

After the first registration was revoked, the incident stayed quiet under a wider one, although the dialog
said that it would sound.

## Cause

A new registration covered every incident that any known source explained.

## Fix

Only an edit keeps what its own known source explained. The preview lists explained incidents too, so the
console asks.

## Test

`tests/desk/test_known_source_order.py`: `test_a_wider_registration_does_not_take_over_without_being_asked`.
