# The shared token could act under a login's name

Found by an independent tester of the console.

## How it showed

It dismissed another person's Overruled notice.

## Cause

The name in a request was compared only with `system`.

## Fix

The name of a login that is not revoked is refused with 403, in any case and spacing. Cost: a script that
passes such a name needs that login's token.

## Open, and not attempted

This was part of K59. The shared token still records any other name, and creates logins. A revoked login works on a cut-off desk until it
reconnects. No expected failure shows either.

## Test

`test_the_shared_token_cannot_use_the_name_of_a_login`.
