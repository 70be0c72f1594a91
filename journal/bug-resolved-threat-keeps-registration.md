# A threat that was resolved during a partition left a registration in force

- **Found by:** an independent tester of the clients.
- **Symptom:** While the desks were cut off, one registered or accepted an incident, and the other recorded `threat` and then
  `resolved`. Nothing was revoked, nobody was told, and the next source there was quiet.
- **Cause:** The desk corrected only open incidents, and only for a current threat.
- **Fix:** It also corrects a closed incident at each change. A replaced threat overrules the records that had not seen it.
- **Cost:** The upgrade revokes such registrations and acceptances. A registration that only `covers` the incident is ordered by the desks' clocks.
- **Test:** `tests/desk/test_late_conflicts.py`, `test_a_resolved_threat_overrules_what_did_not_see_it`.
