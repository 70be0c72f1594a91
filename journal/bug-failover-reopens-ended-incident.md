# A change of leader reopened an ended incident

**Found by** the check of the core.

**How it showed.** A source visited once during a detector outage and once just after it. Both visits were listed under one id, the
earlier one last, and the operator closed the incident. A later change of leader alarmed on the earlier visit again.

**Cause.** A follower matched a logged source with its tracks only if the source was newer than the end of the incident's track. Its
own track of the backfilled visit thus stayed a suspect, and a new leader lists the suspects that its predecessor did not.

**Fix.** If the incident's ended track does not overlap the cited interval, the incident takes the ended suspect at that position
which does. The match is repeated when the log ends the incident, because a follower can find the visit later than its leader. A
visit that no decision cites remains a suspect.

**Tests.** `test_a_new_leader_does_not_list_a_backfilled_visit_again` and
`test_a_new_leader_lists_a_backfilled_visit_that_the_log_lacks` in `tests/engine/test_failover_identity.py`.
