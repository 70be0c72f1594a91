# One mesh frame a second

## Problem

A reading of 4.5 bits cost 47 B in the mesh alone. A leaf's frame had 28 B, every child got an acknowledgement of its own at 13 B/s, and each NACK,
resend and late reading took another frame. A relay could therefore serve 6 children, which ruled out [8 heads for a region](central-nodes.md). And a count's
4-bit tag let one first forgery in 15 into the log. The last commit with those frames is 0d32f47a.

## Design

Stamping, clocks, witnesses, tags, epochs and the replica's requests are unchanged. [protocol.md](../docs/protocol.md) has the rules.

| Change | Why |
|---|---|
| One ACK for all children | 19 B/s for a head with 12 children, in place of 12 x 13 B/s |
| A leaf's round has 5 B: sequence, 12 bits of time, tag and count | Its frame has 22 B. The general form would take 3 B more, which is 2.8 B a reading. |
| One queue of readings, and one format for rounds, late readings and resends | A lost reading joins the next round for 3 B, and needs no frame. |
| NACKs ride in the relay's round, also for a child that is only overdue | The child repeats a lost reading a second earlier than after a gap. |
| A child asks for a missed ACK with one bit of its round | It needed a solicitation, an answer and often a search. |
| Count tags have 12 bits | A first guess is right 1 time in 4,095. |
| Nothing on a replica's link is believed without its end-to-end tag | All heads have the key of its broadcasts. |
| One request plan for all of a replica's links | The links no longer have ACKs at different times, on which the fairness of the backfill rested. |

## Results

`python -m benchmarks.mesh 4 4720000 1 steady`: one region's mesh, with the replicas' ACKs and without their other traffic, on 4 fresh seeds of 120 s. "Before" is
321fb182, whose frames also had 5 B more of header and MAC. The 10% channel also duplicates and reorders 5% each.

| Layout, loss | Nodes | B a reading | Busiest detector, B/s | Delay p50 / p95 / p99, s |
|---|---|---|---|---|
| `grid`, 2% | before | 47.7 | 107 | 0.40 / 0.64 / 3.0 |
| | spread | 31.4 | 67 | 0.36 / 0.50 / 3.2 |
| | central | 29.0 | 102 | 0.50 / 1.5 / 1.7 |
| `grid`, 10% | before | 62.5 | 143 | 0.46 / 4.1 / 9.1 |
| | spread | 43.4 | 100 | 0.48 / 4.1 / 7.7 |
| | central | 37.5 | 156 | 0.68 / 2.7 / 5.7 |
| `harbor`, 2% | before | 47.3 | 121 | 0.40 / 0.64 / 3.2 |
| | central | 34.4 | 157 | 0.68 / 1.6 / 2.7 |
| `harbor`, 10% | before | 63.4 | 160 | 0.46 / 4.3 / 9.2 |
| | central | 44.9 | 191 | 0.86 / 3.2 / 7.0 |

The median is later with central nodes, since a head's frame has 12 readings and not 4. No follower has to forward those readings, though. The `harbor` regions are of
a site of 2,000 detectors, so many lie on the water. In one of them, at 10% loss, some readings had not arrived 60 s after the run.

## Where this differs from the model, and why

- **NACKs, not positive acknowledgements.** Naming every child in every frame would cost a head 8 to 17 B/s, and the member tags of a shared
  section 12 B/s more. The link delivers an ACK only to the children that it names, so receiving one already shows that the uplink works.
- **No watermark.** The replica's requests already say what to send again, so there are no end-to-end retries for a watermark to stop.
- **The ACK has a frame of its own,** in the gap after the round. In the round it would save 0.35 B a reading, and make every third second of a
  region 0.2 s later.
- **A proof every 18 s, not every 60 s.** The longer cycle would save about 0.35 B a reading. But the chaos test requires every survivor of a relay's death
  to be acknowledged again within 25 s, and the simulations have like limits. The load that the model feared, on the leader, does not arise: a follower sends the proofs.
- **A longer tag on each count, not a tag on a run of counts.** A run's tag arrives after the forged count is in the log, so it can only report. 8 more bits
  cost 1.9 B a reading.

## What failed, and wrong guesses

- **Folding the tags of a head's frame into one** would save 11 B a frame, and raise a head's capacity from 40 to 60 readings a second. It was rejected on paper:
  one detector with a stale key, or a slot that a node's plan lacks, makes the whole frame unverifiable, and a forger could then guess without a report.
- **A head that waited for every child** sent at 0.32 s in place of 0.14 s, if only two of its detectors were a hop deeper. The leader waits for all heads,
  so the whole region was 0.2 s late. Those few readings now go with the next round.
- **Late readings that always waited for the next round** put the 90th percentile on a lossy fence of 7 hops at 6.6 s. They get a frame of their own once they are
  40% of the relay's slots.
- **A relay that waited up to 0.75 s for a child** was itself too late for its parent. With 0.45 s, that percentile fell from 6.1 to 5.0 s (4 seeds), for 4% more bytes.
- **Holding the children back for a second at a start** made the start slower. Giving a head's handshakes with its replicas priority did help: the last replica
  hears all heads after 7 s and not 15, while the last detector stamps about 5 s later.
- **A replica's NACKs to a shared head** made it repeat whole bursts that the other two replicas had.
- **Resending the last rounds after any failed route** delivered 3.6% of a 10-minute backlog twice. After a long outage the requests are cheaper.
- **A restarted relay acknowledged children whose slots it did not know,** and dropped their short frames for ever. It now ignores a peer until that has solicited.
- **A status without a nonce cancelled the answer to the one before it,** so a head with a wrong clock never began to stamp. Random faults found it in one of 43 seeds.
- **A query at the link's bulk priority** overran the gap and delayed a round by 0.3 s. Queries now use the mesh's own gaps.

## Not solved

- A region whose detectors all start at once stamps after 21 to 25 s, and after about 35 s at 10% loss; 9 in 10 do after 18 and 25 s. Each child costs its head about 100 B of handshake. The counts of that time
  are held and delivered.
- Each of the three replicas now decodes and checks all 100 readings. The gateways take 3.3 ms of CPU a region-second, against 2.6 ms before, on a loaded machine. A frame has
  only 12 readings, so arrays gain nothing until frames of many regions are decoded together.
