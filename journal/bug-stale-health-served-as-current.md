# Old health was served as current

**Found by** an independent review, and a second independent check of the clients.

**How it showed.** With only the link from desk to leader cut, a dead node stayed `follower`, `status
--wait-s` passed, and the items of dead detectors were closed on both desks.

**Cause.** A follower's confirmation counted as contact with the leader, which alone sends health.

**Fix.** Health is current only if its sender is the confirmed leader, was heard within 10 s, and sent it
within 75 s. Inspections wait 10 s more after a gap. `status --wait-s` watches for 16 s, not 10: a leader
may need 11 s to report a dead node.

**Cost.** Unchanged health is resent every 30 s, and each wait is 6 s longer.

**Tests.** `tests/desk/test_current_values.py`: `test_health_is_current_only_while_its_leader_answers`.
