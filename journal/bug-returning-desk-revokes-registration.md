# A desk that had been down revoked a valid registration

- **Found by:** an independent check of the clients.
- **Symptom:** While a desk was down, a threat's id merged into another, and its peer resolved it and registered the source.
  On its return the desk revoked the registration for that threat, and the incident paged.
- **Cause:** The peer's records arrived before the merge. The absorbed id then had the threat, but not the resolution, whose subject is the survivor.
- **Fix:** A threat that any stored disposition replaces overrules no registration or acceptance until the desk has the merge.
- **Cost:** None for the alarm: the threat stays listed until then.
- **Test:** `test_a_threat_that_was_resolved_under_a_merged_id_revokes_no_registration` in `tests/desk/test_returning_desk.py`.
