# A restarted desk escalated an acknowledged alarm

**Found by** a second independent check of the clients, and with a restored backup a second independent
check of the operator's tools.

**How it showed.** A desk that was down during an acknowledgement paged UNACKNOWLEDGED at its start, and
never corrected that.

**Cause.** It escalated before its peer's first page, and an acknowledgement was no part of a notice's
summary.

**Fix.** After a start or a pause, escalation waits until each peer has no further records or fails. If
an earlier acknowledgement arrives all the same, an `updated` notice says so.

**Cost.** With a peer that hangs, an escalation just after a start is up to 10 s late.

**Tests.** `tests/desk/test_held_notifications.py`: `test_escalation_waits_for_the_peers_records`,
`test_escalation_of_an_acknowledged_alarm_is_corrected`.
