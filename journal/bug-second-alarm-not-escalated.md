# An incident's second alarm was not escalated

- **Found by:** an independent check of the clients.
- **Symptom:** After a late handover or a raised known-source limit had ended an alarm, the next one sent no
  `escalated` webhook and did not count as `opened`.
- **Cause:** `alarm_id` was a digest of only the response ids and violation keys, which both alarms shared.
- **Fix:** The digest also covers the known source's versions and the time of the first change that is not a
  violation. An alarm that has sounded since its first notice keeps that notice's id.
- **What failed:** Without that rule, an independent check saw one alarm sent again after a restart, after an upgrade, and along a
  long track. `tests/desk/test_continued_alarms.py` has those cases.
- **Test:** `tests/desk/test_repeated_alarms_and_revisions.py`, the two `..._is_sent_and_escalated` tests.
