# A desk without its database omits open incidents (open)

- **Found by:** an independent tester of the core.
- **Symptom:** After the loss of `desk.sqlite`, while the region has no majority, its status is `undecided`
  with the alarm's sequence and `open_incidents: []`. `/api/incidents` answers 200 with an empty list.
- **Cause:** `build_lagging_status` raises `sequence` but keeps the incidents of the older decision. The desk
  no longer has the newer one.
- **Fix:** None yet. A 503 for the list would hide the alarms of all other regions, and a lower sequence would
  break monotonic reads. A fix needs the decisions from a peer desk, or an API field that marks the list as
  incomplete.
- **Test:** `tests/desk/test_refilling_desk.py`, a strict expected failure.
