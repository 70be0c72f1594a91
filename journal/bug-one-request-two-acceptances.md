# One request, repeated at the other desk, made two acceptances

**Found by** the independent check of the clients.

**How it showed.** A cut-off desk answered 202, and the client repeated the request with its
`Idempotency-Key` at the other desk. The region logged two acceptances, the desks kept different records
under one id, and a revocation reopened nothing.

**Cause.** Each desk drew a random key, and records were merged by id alone.

**Fix.** The key is a checksum of the subject and the `Idempotency-Key`. Of two copies of one request, of
any kind, both desks keep the earlier.

**Cost.** None measured.

**Test.** `test_one_request_at_two_desks_makes_one_acceptance_and_one_record`.
