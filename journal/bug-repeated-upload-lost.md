# A file that was sent again to the other desk was confirmed, but not stored

- **Found by:** the independent check of the promises, twice in one live run. No release had attachments yet.
- **Symptom:** A phone sent a file to a desk, which died before it answered. The phone repeated the request at the other desk and got 200. The first desk's
  disk was then lost, and no desk had the file.
- **Cause:** Records and contents are copied apart. The second desk had the record, took the request for a repeat, and discarded its body.
- **Fix:** A repeat stores its content too, after its key has been matched to the record, so that a refused request leaves no file. If the disk
  refuses it, the answer is 503. As for any record of another desk, 200 means that both desks have stored it, and not that the first one still runs.
- **Test:** `test_an_upload_repeated_at_the_other_desk_survives_the_first_disk` in `tests/desk/test_attachments.py`.
