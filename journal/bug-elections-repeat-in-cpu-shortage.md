# Elections repeat while the nodes lack CPU (open)

**Found by** the independent tester of the client record, as a lead: overloaded nodes never regained a quorum after an outage. The fixer of the
region package reproduced it on the virtual clock, by pausing a node for a fixed time per fit of the engine. A real fit takes up to 30 ms.

**How it showed.** 49 detectors, a 300 cps source, and all nodes down for 60 s. In the following 600 s (seeds 3670600 and 3670601):

| Time per fit | Terms with a commit | Unacknowledged readings at the end |
|---|---|---|
| 0.15 s | 1, 1 | not counted; no pause of commits over 8 s |
| 0.4 s | 30, 46 | 19,853, 32,520 |

Before the outage, 0.4 s per fit used 6% of a core, and caused no election in the seed examined. No invariant fails, and the backlog is delivered once the shortage ends.

**Cause.** The engine runs on the event loop. A leader's review of the backfill outlasts the election timeout of 3 s, so it is deposed and its
entry is overwritten. It then rebuilds its engine from the checkpoint, which takes 20 s, often just after it is elected again. The backfill
never ends, so the cycle feeds itself.

**What failed**, at 0.4 s per fit. A replica that is repeatedly deposed within its first 16 commits doubles its timeouts, up to 24 s.

| Longer timeouts | Terms | Unacknowledged readings |
|---|---|---|
| Election and lease | 19, 31 | 16,735, 32,520 |
| Also the leader's checks of its quorum and disk | 16, 22 | 17,530, 18,112 |

Neither ends the cycle, and both would slow a real failover. A fix has to take the engine off the event loop, or bound every one of its calls.
That was not tried.

**Tests.** `tests/region/test_cpu_shortage.py`; 0.8 s per fit is expected to fail.
