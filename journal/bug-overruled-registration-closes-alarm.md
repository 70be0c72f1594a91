# An overruled registration closed an unanswered alarm

- **Found by:** an independent check of the clients.
- **Symptom:** Cut-off desks recorded one incident as a threat, and as a recurring known source. A later visit escalated at the first.
  When they reconnected it closed, if it was in another region or the registration had expired.
- **Cause:** The revocation was ordered only against the threat's own regions, and there only from its last decision on. An expired registration was not revoked.
- **Fix:** For visitors, the registration ends at the time of the record that overruled it. It is revoked even if it has since expired, or been revoked by an operator.
- **Rejected:** Voiding it from its start: a threat on a source that had stood for a month would reopen each visit of that month.
- **Cost:** This uses the desks' clocks. The upgrade reopens a visit that such a partition had closed.
- **Test:** `tests/desk/test_late_conflicts.py`, `test_an_overruled_registration_explains_no_visit_since_the_threat`.
