# A violation that ended and returned was not escalated

- **Found by:** the work on the desk, in `_select_alarm_id`. Shown with scripted decisions.
- **Symptom:** A known source sounded for a second incident, which then merged into it. When a real second source arrived,
  its new alarm did not count as `opened`, and had no `escalated` webhook.
- **Cause:** Both alarms had the same responses and violation keys, and so the same `alarm_id`.
- **Fix:** An alarm takes no id that a notice from before its `attention_at` has.
- **Cost:** None.
- **Test:** `tests/desk/test_continued_alarms.py`, `test_a_violation_that_ends_and_returns_is_a_new_alarm`.
