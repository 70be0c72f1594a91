# A failover shortened the wait for the rest of a backfill

**Found by** the `failover` campaign, seed 2000016.

**How it showed.** The last late readings came at 3778 s, and the leader withheld `clear` until 3811 s, since more could follow.
Its successor at 3793 s had ended that wait at 3789 s, and published `clear` at 3807 s.

**Cause.** The end of the wait is in neither the log nor a checkpoint. A follower dates it by its engine's time, which lags by up to 24 s,
and only a leader starts it for readings that the ledger awaits.

**Fix.** If the log's last decision has the cause `outage`, a new leader starts the wait anew.

**Cost.** After such a failover, `clear` returns no sooner than 32 s later. Alarms are not delayed.

**Test.** Seed 2000016 of `failover` in `tests/known_issues/test_campaign_seeds.py`.
