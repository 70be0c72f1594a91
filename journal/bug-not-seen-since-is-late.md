# "Not seen since" gave the time of the decision

**Found by** an independent check of the console, in Chromium.

**How it showed.** For a faint source it was 62 s after the last evidence.

**Cause.** The card showed `updated_at`, the arrival of the decision that ended the incident.

**Fix.** An ending has `unseen_s`, the time since the earliest second in which the source may have left. The desk
derives `last_seen_s` from it. Stored endings have none, and keep the time of their decision.

**Wrong guess.** That the incident's `last_s` would do. That is the end of its last published estimate, which for a
standing source can be hours old.

**Cost.** About 2 bytes in a decision that ends an incident.

**Tests.** `tests/desk/test_last_seen.py`;
`tests/desk/console/test_queue.py`: `test_not_seen_since_is_the_time_of_the_last_evidence`.
