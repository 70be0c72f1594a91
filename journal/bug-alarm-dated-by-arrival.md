# An alarm was dated by its arrival at the desk

**Found by** a second independent check of the clients.

**How it showed.** A desk that had been down dated an alarm 96 s late.

**Cause.** `opened_at` and the commands used the time of receipt.

**Fix.** Both use the decision's time. Escalation still counts from the arrival. The Unix time is stored
on receipt, because a resumed simulation maps site time anew.

**Cost.** Incidents that are already stored keep their time.

**Tests.** `tests/desk/test_current_values.py`:
`test_alarm_is_dated_by_its_decision_and_escalates_from_its_arrival`.
