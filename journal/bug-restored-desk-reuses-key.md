# A restored desk's threat was confirmed, but its peer dropped it

- **Found by:** an independent check of the clients.
- **Symptom:** A desk recorded Innocent under a key, was restored from an earlier backup while its peer was down, and recorded Threat under the same key.
  The answer was 200, and the peer showed Innocent for good.
- **Cause:** Only records of different desks were [separated](bug-reused-key-drops-record.md). A merge skipped the second record of one desk.
- **Fix:** Both become `KEY.desk-N.TIME`. A retry of either request returns its own record.
- **Rejected:** Renaming only one. A disposition that had replaced the one would then replace the other, which its author never saw.
- **Cost:** Only for such a key: an earlier disposition replaces neither record, and an earlier edit or revocation applies to both.
- **Test:** `test_a_desk_that_lost_its_disk_*` in `tests/desk/test_reused_keys.py`.
