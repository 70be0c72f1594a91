# An incident's second alarm was not escalated

- **Found by:** an independent tester of the clients.
- **Symptom:** After a late handover or a raised known-source limit had ended an alarm, the next one sent no
  `escalated` webhook and did not count as `opened`.
- **Cause:** `alarm_id` was a digest of only the response ids and violation keys, which both alarms shared.
- **Fix:** The digest also covers the known source's versions and the time of the first change that is not a
  violation. Cost: an open alarm can be sent again at the upgrade, when its known source is edited, or when
  that first change becomes another.
- **Test:** `tests/desk/test_repeated_alarms_and_revisions.py`, the two `..._is_sent_and_escalated` tests.
