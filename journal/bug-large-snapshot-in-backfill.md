# An empty disk catches up slowly after repeated outages

**Found by** an independent check of the core: snapshots of 8 to 23 kB, and 169 to 388 s on overloaded cores, where 300 s are promised.

**Cause.** The snapshot holds the ledger, in which each awaited interval takes 5 B. The backfill also competes for the link.
On the virtual clock, with three sources:

| Outages of 30 to 90 s | Loss | Snapshot | Catch-up |
|---|---|---|---|
| 4 to 20, in 6 runs | 2 or 5% | 7.5 to 11.1 kB | 101 to 166 s |
| 6, 8 and 12 | 10% | 9.7, 9.9 and 12.4 kB | 286, 235 and 241 s |
| 12, with another seed | 10% | 11.8 kB | 321 s |

**Changes.** With one transmitter a node, the last case first took 522 s, because the backfill left the catch-up 25 B/s. It now has a share of the leader's transmitter
([raft-on-one-transmitter.md](raft-on-one-transmitter.md#catch-up)). A snapshot holds the intervals as differences, which takes 925 of them from 4,350 B to 900 B, and the
snapshot from 11.0 to about 7.3 kB. The receiver stores the ledger in the old form, so no stored format changes. That case then took 245 s (seed 2, on which I worked).

**Still open.** A catch-up now yields while commits lag, since it otherwise costs the region its quorum, and the case takes 326 s by the log. I then had the leader prefer a snapshot
from 1.1 times its size, not 1.5. In the one run since, the leader changed after 222 s, the next one began its own snapshot, and the node had not caught up after 360 s.
So that choice is unproven. A transfer that outlasts a change of leader needs replicas that export equal snapshots, or a former leader that goes on serving its own.

**Not adopted.** LZMA saves 15% of the engine's state and 4% of the intervals, but the engine compresses its own state, which is also stored.

That case has passed since the [catch-up from all peers](catch-up-from-all-peers.md).

**Tests.** `tests/region/test_returning_nodes.py`, and the round trip in `tests/region/test_ledger.py`.
