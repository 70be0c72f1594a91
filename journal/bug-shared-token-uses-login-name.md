# The shared token could act under a login's name

Found by an independent tester of the console.

## How it showed

It dismissed another person's Overruled notice.

## Cause

The name in a request was compared only with `system`.

## Fix

The name of a login that is not revoked is refused with 403, in any case and spacing. Cost: a script that
passes such a name needs that login's token.

## Test

`test_the_shared_token_cannot_use_the_name_of_a_login`.
