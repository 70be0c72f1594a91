# A desk without its database omits open incidents (partly open)

- **Found by:** an independent tester of the core.
- **Symptom:** After the loss of `desk.sqlite`, while the region has no majority, its status is `undecided`
  with the alarm's sequence and `open_incidents: []`. `/api/incidents` answers 200 with an empty list.
- **Cause:** `build_lagging_status` raises `sequence` but keeps the incidents of the older decision. The desk
  no longer has the newer one.
- **Fix:** While a region is lagging, an empty list and an unknown id answer 503, not 200 and 404. `status` prints
  that the incidents are unknown.
- **Cost:** Those reads fail for as long as that region is unreachable, even if it had no incident.
- **Not fixed:** A list with other regions' incidents still omits them. A 503 would hide those alarms. A fix needs the
  decisions from a peer desk.
- **Test:** `tests/desk/test_refilling_desk.py`. The partial list is a strict expected failure.
