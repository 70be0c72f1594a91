# Raft on one transmitter

## Problem

A leader sent each entry on a reliable stream to each follower, and answered each desk on its own link. On one transmitter of 200 B/s, two copies of a 70 B
entry leave nothing for anything else. The last commit with that protocol is 6ba5d802.

The figures below are single simulated runs of 60 to 200 s with a region of 100 detectors (seeds 4750000 and 4750001), taken while the mesh was changing too. They
ranked the options. `benchmarks/radio_targets.py` measures the result. A † marks what is only in the patch of the last section.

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
| Parity in the reference † | 179, and followers 6 to 13 less | 3.0 s |

At 2% loss, the third row took the leader from 122 to 84 B/s. With eight neighbors at 10% loss, parity, with a longer timeout of the halo, † took the median commit from 5.3 to 2.6 s.

- **Every fallback that costs more than what it replaces collapses under load.** A follower gave up on a reference after 4 s. The reply was only queued, the whole entry
  followed, and the queue grew. Requests now back off for about 20 s, and the leader does not queue a reply twice.
- **My worst guess was an adaptive choice between reference and whole entry, by the bytes of the replies.** Congestion duplicates replies, so it chose whole entries just when the
  radio was full, and it did not count that those cost more to repair. The leader now looks only at the share of counts that followers lack.
- **Keys cost more than the model had them.** At 10% loss 30% of the readings miss their entry, and single late readings took up to 63 B in a self-contained list.
  Against the ledger they take about 25 B. A follower therefore keeps a ledger of keys alone, which runs ahead of an entry that waits for counts.
- **Eight entries in ten needed a request at 10% loss,** where the model had 57%, because late readings are lost again independently. One Reed-Solomon code † serves both followers'
  different losses without a round trip. It saves the leader nothing, but the followers' radios are as full, and a follower that waits also holds back the halo.
- Repeating every entry that some follower had not acknowledged cost about 18 B/s, mostly for acknowledgements that were only late.
- A leader that resigned for a follower with a later plan found that follower always one reference behind, so it could not win. The leader now pauses readings for up to 3 s first.

Not built: followers that answer each other's requests, and a shorter election timeout.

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
A sender that was replaced once it lagged by 4 entries changed all the time at 10% loss, and each change made the neighbors request history. Silence is a steadier rule. †

## Open: 10% loss with eight neighbors

All three nodes of such a region stay at about 195 B/s, and a reading commits after 5 to 9 s at the median. Under a hotspot at that loss, the backlog did not drain in 600 s (2 runs).

`experiments/lossy_shared_transmitter.patch` improves the first case. It is not applied, because it changes the timing of both settings and has passed only the
tests of consensus, the desk link, the codecs and `test_shared_transmitter.py`, not the simulation's seeds. It has not been tried on the hotspot. It adds:

- parity in references, and quicker requests for counts;
- at most one confirmation for each desk in 1.8 s unless a reader waits, and long replies of decisions in idle air time;
- a halo sender that changes on silence and not on lag, and a bound on the history that a node queues;
- relative terms in the long form of an append, no repeats on a busy transmitter, and a slower recovery poll once every peer has answered.

With it, the median commit was 2.6 s three minutes after a start (one run). The nodes were still at 187 to 195 B/s, of which 14 to 18 B/s were answers to neighbors.
