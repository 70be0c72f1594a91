# A restored desk's reused key undoes a Resolved (open)

- **Found by:** an independent tester of [the fix](bug-restored-desk-reuses-key.md) that causes it.
- **Symptom:** A Threat is stored under a key, and then Resolved. The desk is restored from an earlier backup while its peer is down, and stores another request
  under that key. Both desks then show the Threat again, and announce it. The Resolved is kept, but replaces nothing.
- **Cause:** Its `supersedes` becomes `KEY.desk-N`, which names neither `KEY.desk-N.TIME`.
- **Rejected, without an implementation:** Choosing the record by its time, since a restored desk's clock can be behind, and an unseen threat would then be resolved.
  Choosing it by its kind, since that depends on which records have arrived, and a merge does not reconcile two copies with different references.
- **Not undone:** Without that fix the peer drops a confirmed record, which can be a threat. This bug errs toward sounding.
- **Test:** `test_a_desk_that_lost_its_disk_undoes_no_resolution_with_a_reused_key` in `tests/desk/test_reused_keys.py`, expected to fail.
