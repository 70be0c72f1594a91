# A restarted desk stopped retrying its own all-clear

**Found by** the independent tester who checked a record of requests against the promises.

**How it showed.** Without a quorum, a confirmed all-clear that the receiver had refused was not sent after a restart,
and no fault was shown.

**Cause.** The hold of bug-stale-all-clear-after-restart.md exempted only answers since the start.

**Fix.** A queued notice keeps its exemption across a restart, for the same 5 minutes. After those it still waits for
the region, because the source may have grown, and the desk names that as a fault.

**Tests.** `tests/desk/test_held_notices.py`: `test_a_restart_without_quorum_retries_an_own_all_clear_or_names_it`.
