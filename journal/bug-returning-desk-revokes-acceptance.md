# A desk that returned from a pause revoked a valid acceptance

**Found by** an independent check of a record of requests against the promises.

**How it showed.** Its peer had resolved a threat and accepted the source. The desk heard the region first, and revoked
that for the threat.

**Cause.** It judged an acceptance from a region's log, without the records that preceded it.

**Fix.** It revokes once it holds the acceptance's record, which follows the resolution in its peer's order. Until then
the threat sounds as lost. If an operator acknowledges that, it revokes too, since the record may never come.

**Cost.** Between cut-off desks, an acceptance that raced a threat holds until that acknowledgement.

**Tests.** `tests/desk/test_conflicts.py`: `test_an_acceptance_without_its_record_is_not_revoked_for_an_old_threat`.
