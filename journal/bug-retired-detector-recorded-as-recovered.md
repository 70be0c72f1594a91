# A retired detector was recorded as recovered

- **Found by:** an independent check of the clients.
- **Symptom:** Retiring a dead detector closed its inspection item with "It sends readings again."
- **Cause:** `_list_flags` omits retired slots, which `observe_health` took for a recovery.
- **Fix:** A retired slot has its own finding. Findings that are already stored stay unchanged.
- **Test:** `tests/desk/test_repeated_alarms_and_revisions.py`,
  `test_retired_detector_is_not_recorded_as_recovered`.
