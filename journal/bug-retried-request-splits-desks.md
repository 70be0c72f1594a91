# A request that was retried at the other desk split the desks

**Found by** the independent tester who checked a record of requests against the promises.

**How it showed.** One desk showed a resolved threat and the other a threat, for good.

**Cause.** Two copies of an id were reconciled only if they differed in the listed fields that a desk fills in.
`supersedes`, `covers` and `login` were not listed.

**Fix.** They are.

**Rejected.** Always keeping the earlier copy: a client that reuses a key for another request at a cut-off desk would
lose that record. Each desk keeps its own then.

**Tests.** `tests/desk/test_conflicts.py`: `test_a_request_that_two_desks_complete_differently_becomes_one_record`.

**Open.** One key for different requests at cut-off desks. The key is the record's id, which clients rely on, so one record
would have to be renamed at the merge. Records that refer to it, such as a revocation, would then refer to the other one.
The test is `test_one_key_for_different_requests_leaves_both_desks_with_both_records`.
