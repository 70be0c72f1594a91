# Getting each second into the log at 10% loss

## Problem

An independent test of the limits found that a region collapses under 10% loss, a busy district's traffic and one absent node: leaders sent 185 to 191 B/s and logged 63 to 88
of 100 readings a second. `benchmarks/radio_storm.py` now shows the same from a seed, with each role's bytes by kind of message. Its first version, 68b78697, has the old protocol.
Unless stated, the figures are from that benchmark without the engine, on seeds from 6800000 to 6800115, on which I tuned.

I expected the bytes to be the problem. The traces showed that round trips were as much of it. With one follower left, each request for counts stops the commits, each hop waits
behind a frame of up to 1.3 s, and one hop in ten is lost. Most stalls of over 5 s began with a parity that was too short.

## Keys

Bytes of an entry before its counts, for the same recorded readings:

| Coding | 10% loss, a node away | 2% loss | Spread nodes, 10% |
|---|---|---|---|
| Distances between the rarer flags, second by second (0.5.0) | 27.7 | 8.6 | 30.5 |
| Arithmetic-coded flags over 60 s, with 72 learned probabilities (chosen) | 19.0 | 4.5 | 23.8 |
| The flags of 16 s alone, as ideal code lengths: without groups | 14.6 | 3.3 | 20.6 |
| The same, grouped by relay | 11.1 | 2.9 | 19.5 |

**Keys by relay were not built.** They gain 3.5 B/s over the learned model, less about 0.3 B/s to log each change of a route. Most late readings are a leaf's own loss, which no group
predicts. Naming relay frames in a reference would take perhaps 3 B, but would do nothing for whole entries, forwarded readings or spread nodes, and would need explicit keys as well.

The model is in the stored format, so that catch-up and the archive gain too. It adds about 200 B to a ledger. Entries of earlier releases start with a zero bit and are read as before.

## Parity

The Reed-Solomon code had one byte for each count. It could not replace a count above 248 or serve an entry of over 250 readings, so it failed beside a source and behind a backlog.
The new code is linear over bits. The follower solves only for the bits in which a count is likely to differ from its mean, and the entry's digest checks the result.

| Missing counts | Bits for each, p50 / p90 | CPU to solve |
|---|---|---|
| 12, at rest | 5.3 / 6.0 | 1.1 ms |
| 25, in rain and traffic | 6.7 / 7.7 | 3.8 ms |

That CPU is a new cost, for about 6 entries in 10 at 10% loss. Asking for more parity in place of counts was rejected on paper: the follower cannot know how much it needs, and
would need most rounds just when a source appears.

The size follows two quantiles of what followers have lacked, one for each cost of a request (`ingest/shortfall.py`). A follower tracks its own, so a new leader starts with enough.
Before, a new leader and one that had just lost its spare follower started from none. A reference is sent if it is shorter than the whole entry, with its parity and its expected replies.
Readings that the followers are known not to have heard add to the parity, which repairs the second stop after two followers return.

## Each change by itself

| Change | Gain |
|---|---|
| Keys and parity (6 seeds) | While a node is away, replies fell from 13.7 to 3.7 B/s and requests from 5.7 to 2.3. The median commit of a reading fell from 5.0 to 3.3 s. |
| Parity from the shortfalls (16 regions, other sites) | Replies take 1.0 B/s and requests 0.5. References grew by about 13 B/s, which is the price of fewer stalls. |
| Forwarded readings are coded against the ledger, and not repeated while they wait (3 seeds) | 18 to 23 B/s became 9 to 11 for a lone follower. A third of them had been repeats. |
| Only an entry that can end a `clear`, opens an incident or corrects the time withholds confirmations | A status stays confirmed while the first decisions commit 8 s late. |
| Backfill between replicas gets 120 B in 3.5 s of a full transmitter | 1,500 B arrive within 60 s, where 290 did. |
| Old readings get a share beside a catch-up, and are forwarded beside fresh ones (8 seeds) | During an endless snapshot, 13 readings were over 60 s late, where 117 were. See [the bug](bug-backlog-beside-catch-up.md). |

## What failed

| Attempt | Result |
|---|---|
| Repeat an unanswered reference of up to 66 B with the next entry (16 seeds) | The leader sent 156 B/s for 139, and the stalls were as long. Most answers are only late. |
| Append an entry only when the transmitter is about to be free (8 seeds) | With spread nodes, the wait moved from the log to the pending readings, and the median rose from 6.4 to 8.5 s. That leader lacks throughput, not a shorter queue. |
| Let the mesh's acknowledgements use 99% of the radio (8 seeds) | Before the fix of the backlog, it fell from 117 to 27. Afterwards it rose from 13 to 80. |
| A waiting follower serves a catch-up only every 6 s (8 seeds) | No shorter stalls |
| Whole entries for 12 s after any peer's session (12 seeds of restarts in turn) | 29% unconfirmed against 25%, which is within the noise |
| Limit a leader's archive repair to 70 B/s | Both peers together then missed the repair's own deadline. |

## The live storm

The independent test's script, unchanged: nine regions as processes, on its default seed, one run each. Other work loaded the machine in both of my runs.

| | 0.5.0 | 80c8a09d | 2ead7d96 | Required |
|---|---|---|---|---|
| Unconfirmed, median / worst region | 20 / 61% | 2 / 16% | 2 / 16% | 5% in each |
| Threats over 90 s, of 5 | 1 | 0 | 0 | 0 |
| Old readings unacknowledged | 157,232 | 12,938 | 4,226 | 0 |
| Regions with a lagging node | Not recorded | 2 | 1 | 0 |

**It still fails.** The worst region in the last run is the busiest, whose node returns with an empty disk. The later columns include the changes to catch-up, the halo and decisions.
Just before 80c8a09d, 16 simulated storms of one region with intact disks gave a leader 139 B/s while a node was away, without decisions, and a catch-up of 40 s at the median.
I made no comparison of the final code on fresh seeds.

## What stands in the way

- **The leader's 140 B/s.** With a node away it sends about 47 B/s of headers and tags, 55 of references, 13 of reports, 10 of the mesh and 5 of repairs, before any decision. A frame with a section
  for followers and one for desks has 38 B of overhead. Holding a report for the next entry would save about 6 B/s, but the status's age of under 5 s forbids it.
- **Spread nodes.** Whole entries take 100 B/s with their repairs, headers 52, the leader's third of the mesh 25 and reports 13. A follower has heard a third of the counts, so parity for
  the rest would take 56 B for 60.
- **A long catch-up** fills both radios with frames of 1.2 s. About 7% of the seconds are then unconfirmed at 10% loss.
- **Rounds.** A commit takes one round already. A follower of three replicas could commit by itself, if the leader first made its entry durable. From the frames' lengths, that would save 0.15 to
  0.3 s of an alarm's 2 s. It was not built, so the model check needed no change: nothing here alters what a replica may append or commit.
- **An archive repair that takes a tenth from the leader,** as in 0.4.0, conflicts with repairing from both peers at once. One peer's idle air time is less than the log's rate.
