# An alarm that opened during a drill was never sent as Actual

**Found by** the independent check of the clients.

**How it showed.** A real source alarmed while the desk had `--drill`. After a restart without it, the incident
was active and escalated, and its only messages had the status `Exercise`.

**Cause.** The outbox counted the drill's notices as sent.

**Fix.** A desk that is no exercise ignores them, unless the incident also closed within the drill.

**Cost.** A practice incident that is left open is announced as real when the drill ends.

**Test.** `test_an_alarm_that_outlasts_a_drill_is_announced_as_actual`.
