# A snapshot deletes archive that both logs share

**Found by** the simulation: seed 11846, once other fixes had shifted its timing.

**Symptom.** After a `resume` and further lost disks, no node holds entries 170 to 229 and decision 1, although one node had them and
they belong to the surviving log.

**Cause.** A node with a lost log knew only where terms had jumped, not where they ended. If the two logs' last terms before the fork
differed, it deleted 64 more entries and decisions than necessary, and counted on a peer to repair them.

**Fix.** The ledger lists the ends of the last 8 terms. Two logs are equal through the earlier end of their latest common term. The margin
remains for logs whose lists share no term.

**Cost.** Up to about 100 B in each checkpoint, snapshot and segment. Earlier ledgers read as having an empty list.

**Tests.** `test_a_node_with_the_lost_log_keeps_*` in `tests/region/test_log_gap.py`, and the seed.
