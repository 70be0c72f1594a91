# An incident's counts were absent at a moved detector

- **Found by:** an independent check of the clients.
- **Symptom:** After a plan revision, `/api/incidents/{id}/counts` gave only -1 for a detector that had been
  moved since the incident.
- **Cause:** The request selected the current plan's slots, and the readings are stored under the retired
  slot.
- **Fix:** The slots that the decision cites take precedence, retired or not. The other retired slots among the
  nearest are read too, and are plotted if they have readings.
- **Cost:** A plot near a retired slot without readings is not kept, so each later request uses the radio.
- **Test:** `tests/desk/test_repeated_alarms_and_revisions.py`,
  `test_incident_counts_are_read_from_the_slot_before_a_move` and the test after it.
