# A restored desk's reused key undid a Resolved

- **Found by:** an independent check of [the fix](bug-restored-desk-reuses-key.md) that causes it.
- **Symptom:** A Threat is stored under a key, and then Resolved. The desk is restored from an earlier backup while its peer is down, and stores another request
  under that key. Both desks then show the Threat again, and announce it. The Resolved is kept, but replaces nothing.
- **Cause:** Its `supersedes` becomes `KEY.desk-N`, which names neither `KEY.desk-N.TIME`.
- **Rejected, without an implementation:** Choosing the record by its time, since a restored desk's clock can be behind, and an unseen threat would then be resolved.
  Choosing it by its kind, since that depends on which records have arrived, and a merge does not reconcile two copies with different references.
- **Fix:** A new record stores the desk and time of each record that it refers to, in `origins`, and a reference is renamed with its target.
  That also mends a Resolved from the other desk, whose reference got that desk's number.
- **Limit:** Stored records have no `origins`. They behave as before, which errs toward sounding.
- **Tests:** The last two of `tests/desk/test_reused_keys.py`.
