# A restarted desk stopped retrying its own all-clear

**Found by** an independent check of a record of requests against the promises.

**How it showed.** Without a quorum, a confirmed all-clear that the receiver had refused was not sent after a restart,
and no fault was shown.

**Cause.** The hold of bug-stale-all-clear-after-restart.md exempted only answers since the start.

**Fix.** A queued notice keeps its exemption across a restart, for the same 5 minutes. After those it is retried while
no peer has a newer decision of any region, since a neighbor can take the incident over; each page of records says which the peer has.

**Limit.** If a peer is ahead or does not answer, the retry waits for the region, and the desk names that as a fault. That
peer may have sent an alarm, which the all-clear would follow. No desk can then keep both the retry interval and the order.

**Tests.** `tests/desk/test_held_notifications.py`: `test_a_restart_without_quorum_retries_an_own_all_clear_or_names_it` and
`test_an_old_own_all_clear_is_retried_without_quorum_unless_a_peer_is_ahead`.
