# A desk with a hung disk showed no alarm and no fault

**Found by** a second independent check of the clients.

**How it showed.** With fsync blocked, a desk had no incident, outage or problem 150 s after its peer's
alarm.

**Cause.** Writes had no timeout. The outage tracker saw the link's reason, not the `catching_up` that
readers got.

**Fix.** A write that takes 5 s counts as failed, so the desk works from memory and names the fault. The
event loop now owns the unwritten rows, since the writer thread is the one that hangs. Reads time out
after 20 s. The tracker gets the readers' reason.

**Cost.** The first decision after a hang is 5 s late.

**Tests.** `tests/desk/test_current_values.py`: `test_hung_disk_hides_no_alarm_and_loses_nothing`.
