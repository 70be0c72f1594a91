# A Resolved at a desk of release 2287582 closed a sounding visit (partly open)

- **Found by:** an independent tester, as a lead. Shown on a cluster with one upgraded desk.
- **Symptom:** A lane's visitor was a lost threat, and a later visit sounded on the upgraded desk. The threat was resolved at the other desk.
  The visit closed with no response.
- **Cause:** A resolution without `sequences` counted as one from before the upgrade, which reopens no visit.
- **Fix:** It counts so only if its threat has none either. On the cluster the visit keeps sounding.
- **Not fixed:** The threat, too, is from a desk of the earlier release. The records and decisions are then the same as those of a site that resolved it
  before the upgrade. Counting every such resolution fails `test_a_threat_that_an_earlier_release_resolved_reopens_no_visit`: the upgrade would
  page for each visit of every past threat. A fix needs a record that dates the upgrade.
- **Test:** `test_a_resolution_at_a_desk_of_an_earlier_release_quiets_no_open_alarm` in `tests/desk/test_returning_threat.py`.
  The earlier release's threat is an expected failure.
