# "Only on this desk" disappeared from a record without a copy

- **Found by:** an independent check of the clients.
- **Symptom:** A threat lost the mark after 240 inspection records, while the other desk was down.
- **Cause:** Only the newest 200 records were tested.
- **Fix:** The overview lists every operator record without a copy.
- **Cost:** 35 bytes of each overview for each such record. On a desk without a peer, that is all of them.
- **Test:** `tests/desk/test_record_durability.py`, `test_later_records_do_not_hide_that_a_record_has_no_copy`.
