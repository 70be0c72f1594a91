# Coding the per-second log entry

## Problem

The replication link carries 200 B/s and should use at most 105. A frame costs 22 B and Raft about
6 B, and 100 Poisson(30) counts hold 56 B of entropy. That leaves about 20 B for retransmissions and
for saying which (detector, second) pairs an entry holds. With loss, that set is irregular.

## Options

Measured in the deterministic simulation: 400 detectors on `grid`, 300 s, one seed, forward and append
deadlines of 0.55 s and 0.92 s. "Link" is the mean of the leader-to-follower links.

| Description of the readings | Loss | Entry (B) | Link (B/s) | Mean commit delay (s) |
|---|---|---|---|---|
| Predict one run per slot from its last two lags; list exceptions | 0 | 60.1 | 88.7 | 1.38 |
| | 2% | 74.1 | 104.8 | 1.89 |
| | 10% | 104.5 | 148.0 | 4.00 |
| Select among the awaited seconds of a 12 s window (chosen) | 0 | 60.1 | 89.0 | 1.38 |
| | 2% | 68.5 | 99.2 | 1.90 |
| | 10% | 86.3 | 131.5 | 3.37 |

The wrong guess was that a lost frame costs one exception, and that the next entry's prediction
absorbs the late reading. Losses come in bursts of about a second, and a hop recovers the lost second
after it has sent the next. So one loss made two or three exceptions with explicit runs, about 14 bits
each. The ledger already knows which recent seconds it awaits, and a late reading costs about 1.3 bits
as a flag in that list. The second design also needs no lag state.

Counts use an adaptive Rice code against each slot's running mean. The mean and the Rice parameter are
integers in the ledger, so replicas agree bit for bit and a snapshot carries them. A lossless entry of
60.1 B bounds the count payload at 4.8 bits a reading. A range coder would save under 0.2 bit (1 to
2 B/s) and was not built.

The price of coding against the ledger is that an entry cannot be read alone. The archive stores the
ledger every 256 entries, and a new leader first decodes its uncommitted entries.

## Deadlines

A follower forwards a second when its mesh links have all reported it, or at a deadline; the leader
appends likewise. With the first coding at 2% loss:

| Forward / append deadline (s) | Commit delay p50 / mean (s) | Entry (B) |
|---|---|---|
| 0.45 / 0.80 | 1.83 / 2.05 | 81.9 |
| 0.50 / 0.85 | 1.57 / 1.97 | 79.0 |
| 0.55 / 0.92 | 1.58 / 1.89 | 74.1 |
| 0.65 / 0.99 | 1.66 / 1.89 | 74.0 |

Tight deadlines lose on both counts, because punctual two-hop readings miss them and wait a whole
second. The deadlines are 0.60 and 0.97 s (p50 1.59, mean 1.88, entry 67.1 B with the second coding).

## After an election

The first version waited for the new leader's no-op to commit, then sent the whole backlog in an entry
of up to 400 B. A follower also queued a 150 B forward ahead of its acknowledgement of the no-op. From
the leader's death to the first committed readings took p50 7.8 s, worst 13.0 s (30 simulated kills or
pauses). Three changes, measured together, gave 4.8 s and 8.1 s: the leader appends behind its
uncommitted entries at once, an entry fits one frame, and the first forward waits 0.15 s. In a trace of
the first version, the forward cost 0.9 s and the long entry 1.9 s.

## A hotspot at 10% loss with one node dead

Strength 100,000 in the simulation, three seeds. The counts alone need about 110 B/s, and a link
delivers about 150 B/s of payload at this loss. The first version committed 65 to 88 of 100 readings a
second, so its queues grew without end.

| Change | Effect |
|---|---|
| Forward through a per-stream ledger, not in self-contained blocks. Neighboring slots differ so much that each count was a 35-bit escape. | Follower's link without a source: 93.7 to 77.6 B/s at 2% loss; mean commit delay 1.88 to 1.74 s. The hot region still fell behind, at 11 bits a reading. |
| Select readings second by second. With a backlog, one list in slot order alternated between taken and waiting seconds, at about 5 bits a reading. | About 9.5 bits a reading; the queues drain. No cost at 2% loss (65.5 and 65.7 B an entry). |
| One bit for an escape that follows an escape; forward again only readings older than 20 s; never cut a message below one second of readings | Measured together, 6 seeds: readings commit in 3.1 s at p50 and 13.2 s at p95, and at most 2,143 are pending. |

The last change also matters for correctness: an entry with half of a second's slots showed the source
at a wrong position.

A fixed wait was not enough when the surviving follower was itself seven entries behind. It needed two
messages to reach the no-op, and its acknowledgement queued behind two forwards and into a loss burst:
10.4 s in the seeded test. The first forward now waits for the no-op, for 2 s at most, and that test
is within its 8 s. The case is rare: 100 other seeds gave the same p50 of 4.6 s and maximum of 8.4 s
before and after.
