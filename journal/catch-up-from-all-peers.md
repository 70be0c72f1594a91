# Catch-up from all peers

## Problem

A node that was away for 35 s at 10% loss needed 75 to over 300 s to catch up, and its traffic stopped the region. It lacks about 3 kB, which a leader with 97 B/s to spare could send
in 28 s. Frame traces of the simulation showed where the time went:

- Only the leader sent, at about 40 B/s, since its radio was full. The other follower often had 50 B/s or more to spare.
- The last 16 entries went as references, as did the first 10 s of broadcasts, although a restarted follower has heard none of their counts. Each then cost a request and a reply longer than the entry.
- Each returning follower got its own copy, or its own snapshot.
- Long frames made followers ping, and the leader answered each with a status of its own: load that load had caused.
- A catch-up and its retransmissions stood in the same queue as new entries.

## Design

A follower reports its gaps to all peers. The leader fills them upwards, and each other peer starts at its own share and goes downwards, in idle air time. A fetched entry carries no leader's
authority. It is *unconfirmed*, like the buffer of an earlier term, until a position of the leader's log in its term, or a confirmed successor, proves it. So there is no new rule of safety, and fetching
goes on during an election. Missed entries are whole, and followers that lack the same data share each message. A former leader completes its snapshot.

## Results

Simulated regions of 100 detectors, seeds 6810200 to 6810207, which I did not tune on. Each cell has the median and the worst run. "Before" is 52a4625e. "After" also has the shorter entries of
[entries-under-loss.md](entries-under-loss.md). "Leader only" is the same commit without fetching, so the last two columns give the gain of fetching alone.

| Case | Before | Leader only | After |
|---|---|---|---|
| 35 s away at 10% loss: catch-up, s | 106 / 147 | 80 / 113 | 40 / 54 |
| The same: seconds of `no_quorum` | 5 / 23 | 2.5 / 10 | 0.5 / 7 |
| 2 of 5 away for 60 s: catch-up, s | 78 / 85 | | 38 / 45 |
| The same: seconds of `no_quorum` | 20 / 30 | | 0 / 2 |
| 3 of 7 away for 60 s: catch-up, s | 120 / 144 | 124 / 140 | 55 / 68 |
| The same: seconds of `no_quorum` | 76 / 104 | 3 / 10 | 3 / 10 |
| Restarts in turn, % of the time without a quorum | 68 / 72 | 40 / 57 | 20 / 46 (mean 24) |
| The leader dies 12 s after a return: next commit, s | 25 / 30 | 22 / 28 | 12 / 20 |
| Failover at 2% loss, s (40 kills) | 4.7 / 6.6 | | 5.0 / 6.9 |
| Failover at 10% loss, s (40 kills) | 8.0 / 15.8 | | 7.1 / 15.6 |

With neighbors, the other follower sends the halo and adds only about 13 B/s on average. In `benchmarks/radio_storm.py` with 400 detectors and no engine, 16 regions caught up in 48 s at the median and 65 s at worst
(seeds 6810100 to 6810103, on which I chose the pace). With a whole district's traffic in one region, one catch-up took 60 to 80 s, and two snapshots of 7 to 8 kB went at 35 B/s and had not ended after 180 s.

## What failed

On seeds from 6810000, 4 to 24 for each row.

| Attempt | Result |
|---|---|
| The follower's replies at the link layer's bulk priority | The reservations cut them into frames of 70 B, with 49 B of data. |
| One chosen peer, replaced after three unanswered requests | Two returning followers kept choosing different peers, and shared little: 2 of 5 took 63 s, against 51 s with all peers. |
| A leaky bucket that holds a catch-up to 90% of the radio | 62 s in place of 54, with as much `no_quorum`. In the storm, some regions did not catch up in 150 s. |
| A pause while the needed follower has a gap | Slower, and no less `no_quorum` |
| The leader's minimum share every 5 or 6 s, not 2.5 | Within the noise for restarts in turn and for the storm |
| A minimum share on followers too | Within the noise |
| The log up to twice a snapshot's size | Right beside an idle follower, but not beside the halo's sender, so the factor is 1.5 again. |

My first guess was that a slower catch-up would keep the quorum. It did not. The stalls came from bursts on the one remaining pair of links, and a slower catch-up only prolongs that state.

Not built: a snapshot without the engine's state, after which a node could vote at once. A leader needs that state, and restarts in turn would soon elect a node without it.

## Model check

Any replica that does not lead may send any entry of its log at any time. The searches are safe with a rollback (2,603,033 states), with a delayed message (488,141) and with three terms (311,209).
They ran before the changes of [the floor and the vote request](bug-restarts-in-turn.md), which only the smaller searches of the tests cover. A mutant that trusts a fetched entry loses a commit.

**Tests.** `tests/consensus/test_catch_up.py` and `tests/region/test_returning_nodes.py`. The latter run one seed each, and their limits lie within the spread above: 2 of the 8 seeds exceed 25% for restarts in turn.
