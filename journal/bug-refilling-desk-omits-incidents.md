# A desk without its database omits open incidents (partly open)

- **Found by:** an independent tester of the core.
- **Symptom:** After the loss of `desk.sqlite`, while the region has no majority, its status is `undecided`
  with the alarm's sequence and `open_incidents: []`. `/api/incidents` answers 200 with an empty list.
- **Cause:** `build_lagging_status` raises `sequence` but keeps the incidents of the older decision. The desk
  no longer has the newer one.
- **Fix:** While a region is lagging, an empty list and an unknown id answer 503, not 200 and 404. `status` prints
  that the incidents are unknown.
- **Cost:** Those reads fail for as long as that region is unreachable, even if it had no incident.
- **Not fixed:** A list with other regions' incidents still omits them. Without a peer no fix exists: after an alarm and after a `clear` with the
  same sequence, the files that remain are byte for byte the same. With one, a fix needs desks to exchange decisions, which is a new protocol.
- **Tried:** 503 for any list while a region lags. It hid the other region's alarm, which fails the `1-1` case of the test, for as long as the outage lasts.
- **Test:** `tests/desk/test_refilling_desk.py`. The partial list is a strict expected failure.
