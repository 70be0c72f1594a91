# A request that was retried at the other desk split the desks

**Found by** an independent check of a record of requests against the promises.

**How it showed.** One desk showed a resolved threat and the other a threat, for good.

**Cause.** Two copies of an id were reconciled only if they differed in the listed fields that a desk fills in.
`supersedes`, `covers` and `login` were not listed.

**Fix.** They are.

**Rejected.** Always keeping the earlier copy: a client that reuses a key for another request at a cut-off desk would
lose that record. See bug-reused-key-drops-record.md.

**Tests.** `tests/desk/test_conflicts.py`: `test_a_request_that_two_desks_complete_differently_becomes_one_record`.
