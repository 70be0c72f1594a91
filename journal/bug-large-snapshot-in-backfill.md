# An empty disk catches up slowly after repeated outages

**Found by** an independent tester of the core: snapshots of 8 to 23 kB, and 169 to 388 s on overloaded cores, where 300 s are promised.

**Cause.** The snapshot holds the ledger, in which each awaited interval takes 5 B. The backfill also competes for the link.
On the virtual clock, with three sources:

| Outages of 30 to 90 s | Loss | Snapshot | Catch-up |
|---|---|---|---|
| 4 to 20, in 6 runs | 2 or 5% | 7.5 to 11.1 kB | 101 to 166 s |
| 6, 8 and 12 | 10% | 9.7, 9.9 and 12.4 kB | 286, 235 and 241 s |
| 12, with another seed | 10% | 11.8 kB | 321 s |

**Attempt.** Storing the intervals as differences shrinks the last snapshot to 7.2 kB, but the node still needs 294 s.
It was not adopted: a node of an earlier release could read neither that snapshot nor a repaired archive segment.

**Still open.** `tests/known_issues/test_open_snapshot.py`.
