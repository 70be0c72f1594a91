# A restarted desk's `X-Cursor` was behind its statuses

- **Found by:** an independent check of the clients, from the code.
- **Symptom:** A desk that had restarted without its newest decisions served statuses at the published sequences. With the cursor
  of that answer, another desk served older sequences instead of 503.
- **Cause:** The header had the position of the database, not that of `published.bin`.
- **Fix:** The header, and the test of a request's `cursor`, use the published position.
- **Cost:** None.
- **Test:** `tests/desk/test_refetched_alarms.py`, `test_the_cursor_of_a_lagging_desk_has_the_sequences_of_its_statuses`.
