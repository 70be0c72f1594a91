# The console said "Note saved" and stored nothing

**Found by** an independent check of a record of requests against the promises.

**How it showed.** A note timed out and was stored. An equal note, two notes later, was taken for its retry.

**Cause.** The key of an unanswered request was kept for the life of the tab.

**Fix.** It is forgotten at any input, at any other action, and after 2 minutes.

**Cost.** A later retry can store a note twice.

**Tests.** `tests/desk/console/test_records.py`: `test_only_a_retry_reuses_the_key_of_an_unanswered_note`.
