# The mesh's share of a node's transmitter

## Problem

At 10% loss the heads' parent spent 96 B/s of its 200 on ACKs, in 0.7 frames a second where the design has one in 3 s. A start of 100 detectors took 400 proofs, not 100.
Counting the bytes of each kind of message, second by second, showed the causes below.

## Changes

| Cause | Change |
|---|---|
| 57% of the ACKs miss one of 8 heads. That head solicited after 4 s, which cost a frame of 43 B and often a move to another replica. | A head of three replicas waits 7 s, since its readings reach the others anyway. It sets a bit in its round, and the entries join the next periodic ACK. |
| An entry of an earlier ACK has an earlier witness, which takes 8 B each time that it alternates with the new ones. | Held entries get a new proof. An entry takes 5.2 B, not 7.4. |
| A slot that a burst of loss hid for 3 s counted as re-routed, and so did each long run. Both got a proof at once. | A slot keeps its turn for 20 s. A run causes no proof. |
| A status that was on its way when the first proof left always caused a second. | Statuses count again only 5 s after a proof. |
| The replica requested readings that it held uncommitted, and a starting detector's first 30 s, which come unasked. | It requests neither. |
| Children searched after 12 s without a route, which is less than a lossy first election takes. Each opened sessions with all its peers. | They wait 25 s for a parent that has answered the handshake. |
| After an outage of all nodes, each detector took the first offer. 47 to 62 of 100 left their planned parents, and each move cost a proof. | Offers of other peers wait 4 s for the parent's own. 5 to 22 move (5 seeds, 10% loss). |

## Results

`python -m benchmarks.mesh 6 5210000 1 steady start`: the mesh alone, with a model of the log, on 6 seeds that I also tuned on. Before is 8c2ad53e. The starts include the
link layer's shorter handshake: without it they took 24 and 35 s.

| Before, after | `grid`, 2% | `grid`, 10% | `harbor`, 10% |
|---|---|---|---|
| All replicas together, B/s | 52, 43 | 111, 61 | 117, 61 |
| Bytes a reading | 29.3, 28.8 | 37.9, 35.5 | 45.5, 42.6 |
| Busiest detector, B/s | 98, 93 | 140, 131 | 157, 145 |
| Delay at p99, s | 1.7, 1.7 | 5.9, 6.9 | 7.9, 9.1 |
| Until the last detector stamps, s | 25, 16 | 37, 27 | |

Step by step on `grid` at 10%, the replicas sent 111 B/s, 78 with all but the new proofs and a later request, 70 with those, and 61 with the shorter handshake and the standby sessions.
The price is the delay at p99: a reading that the hops fail to recover is requested a second later, and only every 3 s.

## What failed, and wrong guesses

- **A longer cycle of proofs** looked like the main saving, since proofs are 30 B/s. The extra frames were more, and `chaos` limits the cycle to 25 s.
- **Leaving a few entries for the next ACK** saved frames until the entries shrank, and then only delayed proofs.
- **Requesting holes from an age of 6 s** put the 90th percentile of a lossy fence at up to 6.7 s. 5 s is the compromise.
- **Any status postponed its slot's requests.** A stolen child could then silence a link that only runs can serve, by forging statuses. Only a slot without a proof on that link counts now.
- **Deferring only while the relay is alive** still moved a head's whole subtree, because the head itself took a neighbor's offer.

## What stands in the way

- **Bytes a reading.** A leaf's frame has 22 B, of which 17 are the header and its MAC. With the heads' frames and the ACKs the mesh takes 28.8 B, and three quiet nodes add 1.6 B. Only a frame
  every 2 s would save much, and it would add 0.5 s to the mean delay.
- **Ingest by arrays.** In a quiet simulated region, the gateway is 17% of the nodes' CPU: decoding 7%, tags 4%, and the rest bookkeeping. A frame has 12 readings, so a compiled decoder
  would save about 5%, and the tags are one library call each. Among cargo and patients the engine takes many times the whole gateway. It was not built.

## Proofs after a re-route

`chaos` requires every survivor of a relay's death to be acknowledged again within 25 s, and 8 of 97 took up to 31 s. In simulation, 30 or more of 570 were late, by up to 11 s.

| Cause | Change |
|---|---|
| Slots that had just arrived took their link's periodic share from the others. | A slot's turn counts from its arrival, and one that is overdue goes at once. |
| A proof left before any reading of the new route had committed, and used up the turn. | Such a proof is followed by one more, once the slot's head is fresh. |
| A head notices a lost ACK only by its timeout, which any other ACK resets. | A detector asks for its proof after 18 s, or 10 s after a re-route. |
| The cycle of 18 s left no room for one loss. | It is 15 s, which costs the parent about 6 B/s more than the table above shows. |

Now 3 of 2,090 survivors are late (22 seeds), the worst at 29 s, so `chaos` can still miss this deadline.

Both follow-ups first fed on themselves. A slot that always lags got a proof in every ACK, and a throttled parent made every proof overdue, which tripled the demand. Each now has a limit.

## A saturated parent

A replica whose radio is over 85% full sends entries only once a period, in 110 B. On four seeds of a working port at 10% loss with a returning replica, that alone took `no_quorum`
from 529 to 492 of 1,600 region-seconds. An ACK of 70 B gained no more. The leader's transmitter is the larger cause.

## Spread nodes

With the placement of 0.4.0, 900 detectors and 2% loss, the halo and the forwards starved one follower's ACK. Its heads moved to the other nodes, which filled those too: a reading
cost 67 B, and the median commit took 9.5 s. Single runs, 60 s each:

| Change | Median commit, s | Bytes a reading |
|---|---|---|
| An ACK that is 0.3 s late goes first; backfill waits for fresh counts | 3.6 | 36 |
| A forward goes before the halo | 2.4 | 35 |

The leader and the halo's sender still send 193 to 195 B/s. At 10% loss the leader needs about 200 B/s for an entry a second. Larger entries, fewer entries, and a timeout of 7 s for all heads
each gained little or lost. The next steps would be a halo that alternates between the followers, and parity over the two followers' own thirds, which would save a third of an entry.
