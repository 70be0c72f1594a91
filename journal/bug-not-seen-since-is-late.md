# "Not seen since" gave the time of the decision

**Found by** an independent tester of the console, in Chromium (U20).

**How it showed.** For a faint source it was 62 s after the last evidence.

**Cause.** The card showed `updated_at`, the arrival of the decision that ended the incident.

**Fix.** It shows the incident's `last_s`.

**Tests.** `tests/desk/console/test_queue.py`: `test_not_seen_since_is_the_time_of_the_last_evidence`.
