# A threat that was resolved during a partition left a registration in force

- **Found by:** an independent check of the clients.
- **Symptom:** While the desks were cut off, one registered or accepted an incident, and the other recorded `threat` and then
  `resolved`. Nothing was revoked, nobody was told, and the next source there was quiet.
- **Cause:** The desk corrected only open incidents, and only for a current threat.
- **Fix:** It also corrects a closed incident at each change. A replaced threat overrules the records that had not seen it.
- **What failed:** The first version let the registration explain the visits before its revocation. An independent check showed that this
  silenced an unanswered alarm. That now holds only for two records that the desk had at its start, as at an upgrade.
- **Cost:** The upgrade revokes such registrations and acceptances. A registration that only `covers` the incident is ordered by the desks' clocks.
- **Test:** `tests/desk/test_late_conflicts.py`, `test_a_resolved_threat_overrules_what_did_not_see_it`.
