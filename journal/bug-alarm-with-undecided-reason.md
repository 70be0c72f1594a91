# `alarm` with the reason `gathering_evidence`

**Found by** a second independent check of the clients.

**How it showed.** That pair lasted from 30 s after an outage during an alarm.

**Cause.** The reason of an ended gap was replaced under any verdict.

**Fix.** It is replaced only under `undecided`.

**Cost.** None.

**Tests.** `tests/desk/test_current_values.py`: `test_alarm_keeps_its_reason_after_an_outage`.
