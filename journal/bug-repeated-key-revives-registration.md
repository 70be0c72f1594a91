# A repeated Idempotency-Key revived a revoked known source

Found by a second independent check of the clients.

## How it showed

A request was answered with an equal, earlier registration. After that was revoked, a retry with the same key
registered it again.

## Cause

Only a request that stored a record reserved its key.

## Fix

Such a request stores a `repeat` record that names the answer.

The first fix stored the repeat under the key itself, which hid the other desk's record of that key, and
compared only the author and text.

## Test

`test_a_repeated_key_does_not_revive_a_revoked_registration`.
