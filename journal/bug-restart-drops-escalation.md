# A restart on a full disk restarted the escalation timeout

**Found by** a review, as a suspicion; shown on a desk behind a scripted link.

**How it showed.** An escalated alarm was a plain one for another `escalation_s` after the restart. A desk that restarted
more often never escalated.

**Cause.** Escalation counts from a decision's arrival, and the decisions that the disk lacked arrived again.

**Fix.** A decision at or before the position in `published.bin` counts from its own time, which can only escalate sooner.
Regions are fetched in any order, so an acknowledged source that crossed a border looks lost for a moment, and that rule alone
paged for it. Such an alarm therefore waits until no region lags, or for one `escalation_s` after the start.

**Cost.** While any lagging region is unreachable, the delay is as before. The `escalated` notice is repeated, since its first copy is lost too.

**Tests.** `tests/desk/test_refetched_alarms.py`.
