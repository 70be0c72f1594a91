# A viewer read the logins through `/api/records`

Found by the independent check of the clients.

## How it showed

Every login's name, role and token digest was in the audit trail. The digest is enough to sign that person's
console out.

## Cause

`/api/logins` needs an admin, but logins are operator records.

## Fix

Only an admin gets logins and their revocations. Offsets still count them, and desks copy with the operator
token.

## Test

`test_only_an_admin_reads_the_records_of_logins`.
