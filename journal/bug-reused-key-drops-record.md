# One key for different requests left each desk without the other's record

**Found by** the work on bug-retried-request-splits-desks.md, as the case that it left open.

**How it showed.** Two programs used the key `request-0` at cut-off desks, for a Threat and for Innocent. One desk never
showed the Threat, yet confirmed that it had copied it.

**Cause.** The key is the record's id, and a merge skips known ids.

| Option | Verdict |
|---|---|
| Add the request's digest to every id | Clients use the key as the id, and a retry at a desk of the earlier release would store a second record. |
| Rename the later record | A reference to the key then means either record, depending on when its desk learned of the other. |
| Rename both, to `KEY.desk-N` | Chosen. Any reference to the bare key predates the merge, so it means the record of its own desk. |

**Fix.** `desk/incidents/reused_keys.py`. Stored rows do not change: the peer's record is stored under its new id, which marks the key
at each start. Desks that had split earlier merge when both are upgraded. A record that arrives during the write of another with its id is now compared too.

**A regression of the first version**, found by an independent check: a third desk's revocation named neither record, and so was undone.
An edit or revocation from such a desk now applies to both registrations. Its dispositions replace neither, so the most severe stands.

**Cost.** Only for a reused key: the old id of a known source answers 404. A peer of an earlier release shows its own record
twice until it is upgraded, and does not apply earlier revocations to the copy.

Two records that the same desk made under one key: bug-restored-desk-reuses-key.md.

**Tests.** `tests/desk/test_reused_keys.py`, whose random exchanges passed 90 seeds, and
`test_one_key_for_different_requests_leaves_both_desks_with_both_records` in `test_conflicts.py`.
