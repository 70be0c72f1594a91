# A desk restart postponed, undid or repeated an escalation

- **Found by:** independent checks of the core, which saw alarms over 65 s old that were not `escalated`, and of the clients.
- **Symptom:** After a restart, an escalated alarm read `alarm` until the peer had answered or timed out. If its source had changed
  again since the alarm began, it got a new timeout, and `updated` and `escalated` were sent again.
- **Cause:** The escalation and `attention_at` were kept in memory. A start derived the time from the first uncovered change,
  but a sighting keeps only its last jump and 128 estimates.
- **Fix:** The desk stores `attention_at` in its table of counters, and restores the escalation from the notices.
- **What failed:** Two earlier fixes tried to derive a stable identity from the evidence.
- **Cost:** One write when an alarm begins or ends. Earlier releases stored no time, so the upgrade can repeat such an alarm once.
- **Test:** `tests/desk/test_continued_alarms.py`.
