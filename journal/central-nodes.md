# Central nodes with shared heads

## Problem

With one transmitter for each node, every byte that a follower forwards is paid twice: by the follower, and again in the leader's entry.
Nodes at the k-medoids hear a third of their region each, so two thirds of all counts were forwarded, and a node's death left a third of
the detectors without a route. A model of the radio put the busiest node at 182 B/s for those positions, and at 133 B/s if all three hear the
same first-hop relays, the heads.

## Design

- One node stands beside the region's medoid, and the others beside its nearest neighbors that keep 30 m from every node.
- 8 heads are chosen by greedy facility location among the detectors that the most nodes can hear. A head sends each frame to all of them.
- Only one node answers a head. The plan names the highest rank, and a head leaves a node that leads, because the leader has the least air time.
- 8 further detectors in range of all nodes are spares. They have links to the nodes, and use them only while their planned head is dead or busy.
- Subtrees move from a head with over 15 detectors to lighter ones. On 100 `harbor` regions, the five heaviest heads went from 39, 34, 30, 28 and 26 detectors to
  31, 26, 16, 16 and 16. Before that, the heaviest detector of one region sent 197 B/s without any fault.
- With `node_link_count = 1` the heads are not shared, since one shared head would be a single point of failure.
- A tile whose hop diameter exceeds twice `max_hop_count` is divided again. The 4 km fence becomes three regions.
- Existing regions keep their nodes. `plan --revise --center` moves them.

## What it costs

`python benchmarks/planner.py --detectors 10000 --seeds 2 --first-seed 4700001`, on 200 regions of each layout. A trial fails 30% of a region's detectors; there are 1,000 a cell.

| Spread, central | `grid` | `harbor` |
|---|---|---|
| Mean hops | 1.76, 1.93 | 1.76, 2.03 |
| Most hops; after a node's death | 2, 3; 3, 3 | 3, 6; 7, 6 |
| Mean links of a detector | 10.1, 12.4 | 10.3, 12.5 |
| Trials that cut off a survivor: scattered failures | 1, 0 | 1, 1 |
| The same for one disc | 26, 30 | 43, 80 |
| Most survivors that a disc cut off | 1, 4 | 14, 84 |

A disc of failed detectors that covers the center takes the heads with it. That is the price of the design, and `spread_nodes` keeps the
earlier placement for a site whose center is exposed. These trials fail only detectors; a disaster that size would take central nodes too.

## What failed, and wrong guesses

- **I expected 8 heads to be enough.** When 5 of them died, one survivor ended up with 41 to 54 slots. It can forward about 40 readings a second, so
  its queue stayed at 400 to 500 readings, and over a tenth of the readings of the first 15 s had not arrived 15 s later. With spares, and with a `busy` flag
  that moves detectors off a relay with 26 slots, no head had more than 27 after 30 s, and the queue fell (2 seeds).
- **A weight of 5 to 200 on detectors that no head reaches changed nothing.** 73 of 100 `grid` regions have a few corner detectors at 3 hops under
  every weight, because no detector in range of all three nodes reaches them. The heads now do not wait for those.
- **8 links for each detector were too few by luck alone.** A seeded test of 6,300 survivors lost one whose 8 peers had all failed, which has a chance of
  about 1 in 3 for any topology. The minimum is now 10.
- **Opening the session with the second parent in advance** did not shorten a re-route, and neither did waiting 1.5 s for a candidate that has
  answered its handshake. With 30% of the detectors dead, the last one had a route after 7 to 12 s in each variant (8 seeds each).

## Dead heads: standby sessions

With 5 of 8 heads dead, 60 orphans each opened sessions with two more peers a second, most of them orphans too. The handshakes filled every transmitter, the spares
got a route last, and the surviving heads ended with 27 to 30 slots. Each row adds to the one before it, on 8 seeds at 2% loss. The limit of both columns is 15 s.

| | All have a route, s | p99 delay of the first 15 s |
|---|---|---|
| Before | 13 to 15 | 18 s or more; over 1% had not arrived after 30 s in 6 seeds |
| Two spares rank first among the backups, and a spare with 4 slots becomes a head | 13 to 15 | 15 s or more; the same in 5 seeds |
| Instead of 0.5 s, 1 s or 1.5 s between candidates (not kept) | 14 to 18 | 18 s or more |
| Sessions with the first two backups, or a spare's replicas, open after the first proof | 7 to 9 | 7 to 13 s |

A session with the second parent had been tried alone, and gained nothing: that parent was a loaded head. With all 8 heads dead the last route now takes 8 to 10 s, and the
delay is 10 to 16 s. That needed spares which cover the region by themselves; chosen as a continuation of the heads, 6 of 8 stood in one half.

A spare that has become a head gets each epoch together with its planned head, so it could return only after a lost ACK. It may now return within an epoch.

## Heads by load

On 400 `harbor` regions, 8 had a head with 30 to 40 detectors: the only one in range of a pier. The planner now swaps a lightly loaded head for a neighbor of the
heaviest while that one has over 18. The largest load is 23, and planning takes a fifth longer. On the four worst regions at 10% loss, the p99 delay fell from 29 to 86 s
to 11 to 17 s, and the busiest detector from 195 to about 150 B/s.

## Injected counts

A link with a forgery delivers only runs, and a central head has 13 slots where a spread one has 4. The longest delay on that link, with 1 and with 15 forgeries a second:

| | 1 | 15 |
|---|---|---|
| Before | 10 to 12 s | Unbounded |
| While runs wait, a batch takes 2 readings of a slot | 10 s | 12 s |
| Requests include the 2 s of their own way | 9.2 s | 11.1 s |
| 1 reading while runs wait, and 4 in any round | 9.2 s | 10.0 s |
| Each answer causes the next request | 6.2 s | 7.3 s |

Distrusting only the forged slot would also have passed the test, but gives a forger one guess for each slot in place of one for each link.
