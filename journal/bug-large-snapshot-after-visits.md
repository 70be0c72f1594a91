# An empty disk needed 10 minutes to catch up after many recent sources

**Found by** an independent check of the core: 605 s after 45 visits in 15 minutes, where 300 s are promised.

**Cause.** The snapshot held each track's and change's arrays unrounded, at 0.5 to 1.3 kB each. A follower gains
about 90 B/s on its leader.

**Fix.** The compact state rounds those arrays to the step of the prior's own excess, which makes most far slots 0.
The format and the full checkpoint are unchanged. The check's case now takes 215 s.

| State | Before | After |
|---|---|---|
| 45 visits | 44 kB | 19 kB |
| Two regions after a load run with outages | 49 and 55 kB | 14 and 15 kB |
| 16 episodes of extreme counts | 70 kB | 34 kB |

**Still open.** The size is not bounded: about 65 sources within 30 minutes exceed 300 s, by extrapolation. So do the
41 kB that 9,000 holes added to the ledger of the last case. Dropping ended tracks would bound the first, but late
readings would then raise their alarms again.

**A second attempt**, on the state after 90 visits, which must be under 24 kB:

| Encoding | Size |
|---|---|
| As it is | 34.2 kB |
| The scalars of incidents and changes rounded to 20 bits, or to 12 | 29.9 kB, 28.2 kB |
| LZMA in place of zlib | 25.0 kB |
| LZMA and 20 bits | 20.9 kB |

Only the last fits, and it was not adopted. A node of release 2287582 could not read such a snapshot during a rolling upgrade,
and the size would still grow with each source.

**Tests.** `tests/engine/test_compact_state.py`; `tests/known_issues/test_open_snapshot.py` for what is open.

## A bound

The state still grew by 0.4 kB for each source of the last 30 minutes. A snapshot now keeps the 16 tracks that ended last, and commits the bins before them as if their time were up, so their unverified cells stay open.
After 90 visits it fell from 35, 41 and 39 kB to 21, 26 and 21 kB (three seeds). The baselines of the open cells then took 7.8 kB, so they are rounded too; I measured only that the test's limit of 24 kB holds.
The restored engines raised no alarm in 400 quiet seconds. A source of 3.5 cps after those alarmed in 93, 67 and 22 s, against 74, 41 and 22 s with the whole history. That cost needs a restored node to lead such a region.

LZMA would save 30% of the unbounded state and 14% of the bounded one, and was not adopted. A snapshot now also [outlasts its leader's term](catch-up-from-all-peers.md), unless that node dies.
Both tests of `tests/known_issues/test_open_snapshot.py` pass, and are in `tests/engine/test_compact_state.py` and `tests/region/test_returning_nodes.py`. Standing sources and the ledger's holes are not bounded by this.
