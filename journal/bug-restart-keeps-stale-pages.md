# After a desk restart, Handover and History omitted new records

- **Found by:** an independent check of the clients.
- **Symptom:** On a quiet site, they lacked what the other desk had recorded during the restart.
- **Cause:** They reload when the overview's `revision` changes, which began at 0 at each start.
- **Fix:** It begins at the start's time in microseconds.
- **Cost:** None.
- **Test:** `tests/desk/test_current_values.py`, `test_a_restarted_desk_repeats_no_revision_of_the_overview`.
