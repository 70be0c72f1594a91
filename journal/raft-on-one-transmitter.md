# Raft on one transmitter

## Problem

A leader sent each entry on a reliable stream to each follower, and answered each desk on its own link. On one transmitter of 200 B/s, two copies of a 70 B
entry leave nothing for anything else. The last commit with that protocol is 6ba5d802.

The figures below are single simulated runs of 60 to 200 s with a region of 100 detectors (seeds 4750000 and 4750001), taken while the mesh was changing too. They
ranked the options. `benchmarks/radio_targets.py` measures the result.

## Broadcast and repair

**A reliable multicast alone would not do.** A follower that lags gets its own stream, which has to outrun the log. With 80 B/s of idle air time and entries of
70 B/s, it never catches up. So every follower hears the broadcast, also behind a gap, and buffers it. The leader fills only the gap, which does not grow.
A buffered entry is a delayed message: it is appended only behind a matching predecessor, so Raft's argument stands. The buffer ends with the term and with the leader's session.

That made the `attempt` of appends unnecessary, since a follower now states its first gap. It also caused two stalls. A follower whose last entry conflicted at an index that
the leader had compacted reported an empty gap for ever (seed 2769 of the campaign). The leader now always sends at least the last entry of a reported gap.
And a diverged follower that had acknowledged the common prefix could install an older snapshot, after which the leader never resent what it thought the follower had (seeds 3 and 78).

## Entries by reference

| Variant, at 10% loss | Leader, B/s | Commit of a reading, p50 |
|---|---|---|
| Self-contained keys; replies with keys, at once; repairs behind new entries | 197 | 8.5 s |
| Repairs before new entries | 198 | 4.2 s |
| The reference is the start of the entry; replies hold only counts, and ride with the next entry | 183 | 3.6 s |
| References unless followers lack most counts | 181 | 3.1 s |
| Repairs by reference too; only uncommitted entries are repeated | 172 | 3.2 s |
| Parity in the reference | 179, and followers 6 to 13 less | 3.0 s |

At 2% loss, the third row took the leader from 122 to 84 B/s. With eight neighbors at 10% loss, parity, with a longer timeout of the halo, took the median commit from 5.3 to 2.6 s.

- **Every fallback that costs more than what it replaces collapses under load.** A follower gave up on a reference after 4 s. The reply was only queued, the whole entry
  followed, and the queue grew. Requests now back off for about 20 s, and the leader does not queue a reply twice.
- **My worst guess was an adaptive choice between reference and whole entry, by the bytes of the replies.** Congestion duplicates replies, so it chose whole entries just when the
  radio was full, and it did not count that those cost more to repair. The leader now looks only at the share of counts that followers lack.
- **Keys cost more than the model had them.** At 10% loss 30% of the readings miss their entry, and single late readings took up to 63 B in a self-contained list.
  Against the ledger they take about 25 B. A follower therefore keeps a ledger of keys alone, which runs ahead of an entry that waits for counts.
- **Eight entries in ten needed a request at 10% loss,** where the model had 57%, because late readings are lost again independently. One Reed-Solomon code serves both followers'
  different losses without a round trip. It saves the leader nothing, but the followers' radios are as full, and a follower that waits also holds back the halo.
- Repeating every entry that some follower had not acknowledged cost about 18 B/s, mostly for acknowledgements that were only late.
- A leader that resigned for a follower with a later plan found that follower always one reference behind, so it could not win. The leader now pauses readings for up to 3 s first.

Not built: followers that answer each other's requests or send each other's catch-up, and a shorter election timeout.

## Desks

When confirmations were late, desks polled every 0.6 s and each replica answered each poll: 70 B/s at a leader that was already full, which made them later still.
One bit-packed report now answers all desks, at a bounded rate. A decision is not sent ahead on a shared transmitter, because it could only leave after the entry, when
the commit is 0.2 s away.

## The halo

One frame a second serves 24 replicas, and takes 60 to 90 B/s, so a follower sends it. A reliable stream to each of them would take 2 kB for each change of an incident.
Changes are therefore broadcast too, and each frame of counts names the current version, so that a replica which missed one asks.

| At a site's start, 900 detectors, 2% loss | Time until a node can read all 8 neighbors |
|---|---|
| Each replica requests the layout and the history from the sender | over 80 s |
| The history only after a restart, and from all three replicas | about 80 s |
| The sender broadcasts the layout when sessions start | 40 to 55 s |

The rest is the 24 handshakes of each node. Keys without sessions would avoid them, but would be a second mechanism, open to replays.
A sender that was replaced once it lagged by 4 entries changed all the time at 10% loss, and each change made the neighbors request history. Silence is a steadier rule.

With eight neighbors at 10% loss, replicas that had heard no sender 20 s after a site's start asked the neighbors' other replicas, which opened all 24 sessions of each node
while the mesh was starting too. They now wait 45 s. In one run (seed 5250001), the median commit in seconds 25 to 50 fell from 12.6 to 6.4 s, and in the next 25 s from 8.9 to 3.7 s.
That exposed a gap: a new sender repeated its history before its sessions existed. It now waits for them.

## Failover

Seconds from a leader's kill to the next commit of readings: 100 detectors, 10% loss, a minute after the start. These are the 12 seeds from 4760000, on which I tuned,
and each row includes those above it. Every change reshuffles the losses, so a single maximum says little.

| Change | Median | Worst two |
|---|---|---|
| Before | 11.7 | 25.5, 31.4 |
| Messages wait in consensus for a free transmitter; a catch-up that commits wait for is urgent; gaps are reported behind a waiting reference | 9.0 | 10.6, 14.0 |
| A request for a pre-vote grants one; a term's first entry is whole | 8.6 | 17.8, 24.9 |
| The buffer outlasts the term; two gaps in each report | 6.9 | 11.3, 14.8 |

I expected the election to be the problem, and it took 3 to 6 s in every trace. The rest was a follower that lagged, and how it was served.

- **The radio's queue sent stale copies.** Timers and appends queued a probe or an answer each, behind a frame of a second. One frame held three equal probes.
- **A catch-up ran in idle air time even when nothing could commit without it.** Quick heartbeats and their reservations cut it into frames of 70 B, and 750 B took 18 s.
- **The follower had nearly everything, and threw it away.** It lacked 4 entries and had buffered the next 18, but a new term emptied the buffer. The new leader then sent 2 kB,
  because it had no references. A log that holds a position holds all earlier entries of that position's term, so the new leader's first append confirms them.
  Every replica now keeps the counts of 64 entries, to answer requests for an earlier leader's references.

That last rule is the only change of what a follower may append. The model check has a mutant that omits its comparison of terms, and finds the violation.
The search with a rollback and a reference together is safe: 3,456,330 states, in 980 s. That was before followers acknowledged with every answer, which only the tests' smaller searches cover.

The remaining tail is the channel. Five messages cross the one remaining pair of links in turn, and a burst stops each.
Over 160 kills (8 seeds from 5257000, a kill every 6 s from 30 s after the start), the median was 6.9 s, p90 10.4 and p99 20.7. Half of the slowest came in the first 50 s, during the start's backlog.

## Catch-up

A leader at 193 B/s gave a catch-up 5 B/s, so regions of five replicas did not recover in 300 s (seeds 4750035, 4701035). Rates of a snapshot at 2% loss, on seed 5:

| A catch-up is sent | B/s |
|---|---|
| As bulk data, which the radio cuts to end before each entry, with a minimum share | 41 |
| In whole frames behind urgent data, whenever the transmitter is idle | 68, but 25 while a backfill saturates the leader |
| The same, in turn with urgent data, and at least every 3 s | The same, and about 50 under that backfill |

The interval is now 2.5 s, for a port's larger snapshots. Two such frames in a row once silenced the other follower into an election, so a heartbeat now joins the second.
Whole frames cost an entry up to 1.2 s. They also made followers ping, and the leader repeat entries whose answers were only late, which ate most of the gain at first.
Pings now start at 2.2 s, and an entry is repeated only if no follower is spare.

Half of the replies with counts were repeats, sent into the same burst that had lost the first. A follower now asks again only once it has heard the leader, and asks only for
what the parity cannot supply. Beside a hotspot, 70% of the counts exceed the parity's symbols, so none is sent there. Replies still take about 60 B/s then, because they are
coded without each detector's mean; that needs the ledger before each entry at the leader, and is not built.

## A returning node must not cost the quorum

That share was a mistake as it stood. At full size, with a replica of every region back after 35 s, 102 of 500 regions read `no_quorum` at 2% loss, and 480 at 10%.
My own runs had measured only the returning node. While it catches up, every commit crosses one pair of links, between a leader that the catch-up fills and a follower that
carries both the halo and the mesh. Share of region-seconds with `no_quorum`, in a simulated working port of 400 detectors at 10% loss (seed 5258020, 100 s):

| Change | With the return | With the node left dead |
|---|---|---|
| Before | 43% | |
| A catch-up yields while commits lag, and its counts follow new entries | 30% | 15% (60 s) |
| More parity and no long repeats without a spare follower; a saturated node sheds the halo's old counts | 17% | 9% |

Two further faults made a catch-up urgent at the worst time: a burst on the other follower's link made the returning one "needed", and its last 600 B and every later gap counted as short.
With those fixed, and the link layer's own shedding, seeds 5258021 and 5258023 give 17% and 9%. With 900 detectors at 2% loss it is 1 region-second in 675, and all nine nodes are current
after 33 to 55 s (seed 5258022). Halving the catch-up's pace gave 6% for 9%, which is within the noise, and would miss the 300 s for an empty disk.

**Open.** Each hop of a confirmation waits about a second behind another frame, so one burst of 3 s exceeds the desk's 10 s.
