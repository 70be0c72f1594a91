# A registration was revoked for an older one that its author had seen

- **Found by:** an independent check of the clients.
- **Symptom:** Source A was registered. An operator then registered B, with A in `covers`. The desk revoked that at once, even if A's registration had expired.
- **Cause:** The test for concurrency took her revision of B as a list of the registrations that she had seen for A.
- **Fix:** Only revisions of the incident in question count, so two registrations conflict only with the same `incident`.
- **Cost:** None.
- **Test:** `tests/desk/test_late_conflicts.py`, `test_a_registration_for_another_incident_is_not_overruled_through_covers`.
