# Elections repeat while the nodes lack CPU

**Found by** the independent check of the client record, as a suspicion: overloaded nodes never regained a quorum after an outage. The work on the
region package reproduced it on the virtual clock, by pausing a node for a fixed time per fit of the engine. A real fit takes up to 30 ms.

**How it showed.** 49 detectors, a 300 cps source, and all nodes down for 60 s. In the following 600 s (seeds 3670600 and 3670601):

| Time per fit | Terms with a commit | Unacknowledged readings at the end |
|---|---|---|
| 0.15 s | 1, 1 | not counted; no pause of commits over 8 s |
| 0.4 s | 30, 46 | 19,853, 32,520 |

Before the outage, 0.4 s per fit used 6% of a core, and caused no election in the seed examined. No invariant fails, and the backlog is delivered once the shortage ends.

**Cause.** The engine ran on the event loop. This entry first blamed the review of the backfill. That was wrong: in a profile of real nodes it took under 30 ms
of each of 78 blocking calls.

1. A new leader's first call stepped through the whole outage: about 30 fits, or 5 to 8 s at an eighth of a core. It was deposed.
2. Its entry was overwritten, so it replayed from the checkpoint in one call: 94 fits, 22 s, often just as it was elected again.
3. Nothing committed, so no checkpoint was made, and the first step grew.

**What failed**, at 0.4 s per fit. A replica that is repeatedly deposed within its first 16 commits doubles its timeouts, up to 24 s.

| Longer timeouts | Terms | Unacknowledged readings |
|---|---|---|
| Election and lease | 19, 31 | 16,735, 32,520 |
| Also the leader's checks of its quorum and disk | 16, 22 | 17,530, 18,112 |

Neither ends the cycle, and both would slow a real failover.

**Fix.** [Scoring in slices](scoring-in-slices.md).

**Tests.** `tests/region/test_cpu_shortage.py`, with up to 0.8 s per fit.
