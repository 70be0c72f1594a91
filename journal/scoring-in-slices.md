# Scoring on slow nodes: slices, or a worker process

## Problem

The engine ran on the loop that keeps Raft alive. With an eighth of a core, a region with a hotspot, six sources and rain needed 87 to 125 s to recover
from a 60 s power cut, and with a tenth it never did ([the cycle](bug-elections-repeat-in-cpu-shortage.md)). A node with 50 replicas blocked for 25 s in one turn.

## Keeping P1 while the engine is behind

Either design lets the log move while the engine computes. A decision must still count every acknowledged reading.

| Option | Verdict |
|---|---|
| Append no readings while the engine is busy | Simplest. But the radio idles, and after 15 s the waiting readings become a backfill, whose review makes the engine busier. Kept only for a wait of 1.5 s, and as the last stage after 120 s. |
| Commit at once, and acknowledge only what is scored | Every replica acknowledges, so each needs a second, lagging ledger, also in snapshots. Not built. |
| **Commit and acknowledge at once, and decide only at the end of the log** | Chosen. The leader holds readings back only while the engine decides. |

A lagging engine must be able to reach the end, so it skips retests. No constant sets their spacing: a review that overruns is followed by a cheap catch-up,
a decision, and then the next review. The lag is a log entry, because followers also answer desks, and a later leader must know which seconds to test again.
A decision's `reading_total` now comes from what its engine was given. Before, the leader copied it from the ledger, so the simulation's check of it could not fail.

## The two designs

- **Slices.** Each call is a greenlet that pauses between fits. Generators would have changed every function from the monitor down to each fit.
- **Worker** (`experiments/scoring_worker`). The same queue and log, with the monitor in a forked process. It does not wait for the commit, which would cost 0.7 s an alarm.

Both ran `benchmarks/slow_region.py --speed 4` on the same 22 seeds (4312011 to 4312038), alternately, 6 to 8 clusters at a time on an otherwise idle 32-core EPYC VM.
The share of a core covers a node and its worker. The worker's 600 s runs met more contention from the VM's host than the others.

| Share, cut (runs) | Seconds to fresh evidence: slices | Worker | Share of the later time with fresh evidence: slices | Worker |
|---|---|---|---|---|
| 25%, 60 s (4) | 19 to 25 | 20 to 25 | 0.90 to 1.00 | 0.48 to 0.73 |
| 12.5%, 60 s (6) | 40 to 57 | 52 to 83 | 0.73 to 0.95 | 0.37 to 0.64 |
| 12.5%, 600 s (3) | 41 to 46 | 49 to 57 | 0.87 to 0.99 | 0.55 to 1.00 |
| 8%, 60 s (6) | 53 to 88 | 83 to 186 | 0.61 to 0.97 | 0.15 to 0.52 |
| 8%, 600 s (3) | 66 to 84 | 73 to 125 | 0.60 to 0.90 | 0.64 to 0.92 |

Every run had one election. Sources of 20 cps arrived 100, 147 and 194 s after the restart, during the backfill. A run with a 60 s cut ended 31 s after the last,
and a source without an alarm by then counts as infinite. With so few sources, p99 is the maximum.

| | Slices | Worker |
|---|---|---|
| Alarm delay p50 / p99 at 25% (12 sources) | 13 / 19 s | 25 s / infinite (1) |
| At 12.5% (27) | 15 s / infinite (1) | 29 s / infinite (4) |
| At 8% (27) | 17 / 41 s | 29 s / infinite (4) |
| CPU-s of the leader, and of a follower, in 225 s at 25% | 20 to 24; 10 to 13 | 18 to 19; 10 to 13 |
| Memory of the three nodes (PSS) | 500 to 538 MB | 561 to 615 MB |
| CPU time of a turn, p99.9 | 32 to 44 ms | 13 to 23 ms |

**Slices stay.** The worker has shorter turns and needs no pause points, but it recovers later and alarms later. I did not trace why. Each call costs it several
round trips between two processes that share one budget, so a better protocol might close the gap. It would keep its second process, and the simulation could not run it.

## What each further change gained

| Change | Gain |
|---|---|
| Slices alone, at a tenth of a core, without a bytecode cache | Fresh evidence after 125 s, in place of never (one run) |
| Pause points beyond `History.fit` | The longest stretch of a busy region fell from 241 to 44 ms (the engine changed in between) |
| Followers skip retests | Not isolated, because the engine changed at the same time |
| A checkpoint after a CPU-second of scoring | At 8%, from the start of the process to fresh evidence: 102 s before, 29 s after (one run each) |
| A rest after a long slice | See below |

## What failed

- **Reviewing only page ends while catching up**, and then testing the skipped pages as late ones. A source of 25 cps that stayed 6 s became a suspect, and never an alarm.
  A catch-up now also reviews the screen's triggers and their next 8 s, six times a page at most.
- **Slices back to back.** With fits of 0.8 s the leader was still deposed. A link sends one frame a turn, its acknowledgements came late, and the retransmissions ended the session.
  A rest equal to the slice's excess over 0.1 s left four more elections in 360 s; twice that left none, and delivered the backlog in 150 s. Three times took 161 s.
- **My first live figure** was 183 s at 8%. Of that, 81 s were Python compiling its imports, because the machine wrote no bytecode cache.

## With the scene and one transmitter

Before both, fresh evidence returned after 40 to 57 s at 12.5% of a core (9 runs) and 53 to 88 s at 8% (9 runs). With both, at f11484cb, it did not return in 240 s at 12.5%.
A simulation that charges the engine's real CPU time showed the scene's search at 76% of a lagging leader's time. It took 66 s there once reruns waited for spare time, and 39 s once the
search stopped early (seed 5256000, without the start of the process). Live, at 3c8b268d, it takes 59 s at 12.5%, and over 160 s at 8% (one run each).

The radio added 15 s. After a restart the followers get the time later than the leader, and hear no counts before, so the first references made them request everything,
1.5 kB in all. A leader now sends whole entries for its first 12 s with a time.

## Open

- A start costs 2.3 CPU-s, or 29 s at 8%, before the node sends a frame.
- Beside a hotspot the backfill is slow: the link has little room, and none is taken once the engine is 15 s behind.
- A kernel or NumPy call cannot pause, so the bound on a turn holds only as long as the engine's code keeps its steps short.
