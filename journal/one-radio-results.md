# One transmitter for each node: from a setting to the only mode

Every detector and node transmits at most 200 B/s in total. The last commit with a transmitter for each link, behind `[radio] shared_transmitter`, is 3b3fb3a8.

## Results

`benchmarks/radio_targets.py`, at 045acbe2, with seeds 5170000 to 5170003 (fbafdb3, which is 0.4.0: the first three). Each trial is a settled grid of 900 detectors.

| | 0.4.0 | Now | Target |
|---|---|---|---|
| Busiest node, B/s: the highest trial | 929 | 130 | 150 |
| The same at 10% loss | 1,159 | 171 | 180 |
| Bytes a reading, all hops; at 10% loss | 56.0; 71.0 | 31.4; 38.3 | 30: **missed** |
| Transport of first alarms, p50 / p99 (s) | 2.3 / 2.8 | 2.1 / 3.4 | 2 / 4: **missed** at p50 |
| Alarm delayed by a leader's death, p50 / p99 (s); delays over 9 s | 0.7 / 10.3; 2 of 108 | 0.4 / 13.3; 3 of 144 | p99 9: **missed** |
| Commits resume at 10% loss, p50 / p99 (s) | 6.1 / 15.8 | 7.5 / 17.4 | p99 12: **missed** |
| Backfill of a 35 s outage at 10% loss (s) | 124 to 157 | 211 to 241 | 150: **missed** |

The targets' own baselines (26 s, 18 s, 400 s) came from other runs. On these, 0.4.0 is better than they were, and recovers sooner than one radio does at 10% loss.

- **Bytes a reading.** The mesh takes about 28.5 B, and nodes and desks the other 3. A leaf's frame is 22 B for one count, so only a frame every 2 s would cut much, at 0.4 s an alarm.
- **Transport.** The entry leaves 0.6 s after the second's end, and commits about 1 s later. The digest then takes 0.3 s.
- **A leader's death.** Commits resume in 4.9 s at the median, yet a few alarms are 12 to 24 s late, in 0.4.0 too. My guess, not tested, is a brief crossing of the threshold in seconds that the new leader does not review one by one.
- **Failover at 10% loss.** The election ends after 4 s. The survivor usually still waits for counts of the last two to four entries, which the new leader sends whole, at 150 B each.
- **Backfill.** Fresh counts and their repair leave a leader 30 to 50 B/s at that loss.

Two runs of `chaos` with every fault (900 detectors, 27 node processes, 4 rounds) broke no promise in 1.18 million acknowledged readings. Both missed deadlines.

| Seed; cores | Missed |
|---|---|
| 5160001; 4, at 1dc34622 | 8 of 97 acknowledgements after relays died (25 to 31 s, limit 25); a catch-up during a backfill (316 s, limit 300); an archive's repair (1,185 s, limit 811) |
| 5160002; 2, after the mesh's fix of the first | A new leader's confirmation after a partition, twice (14 and 25 s, limit 10) |

Over both runs, 5 of 13 new leaders were confirmed after more than 10 s. A node now needs 30 to 110 s to catch up after 35 s, where 0.4.0 needed under 50, so a region is longer without a spare follower.

## What stood in the way

With the setting on, 14 of 461 cluster tests failed, nodes sent 192 to 199 B/s at 10% loss, and a hotspot's backlog never drained. A count of each node's bytes by kind of message
showed where they went. The rows are the middle region of 900 detectors at 10% loss (seed 5150000, on which I tuned), as leader / halo sender / heads' parent, in B/s.

| Kind | 120 to 180 s after the start, before | 140 to 220 s, after | The model |
|---|---|---|---|
| Entries and their acknowledgements | 73 / 8 / 7 | 76 / 5 / 5 | |
| Requests, replies and forwards of counts | 18 / 28 / 12 | 8 / 15 / 22 | |
| Halo, with its requests and history | 10 / 74 / 24 | 0 / 90 / 3 | |
| Mesh acknowledgements | 8 / 12 / 79 | 4 / 4 / 79 | |
| Reports to desks | 18 / 9 / 8 | 13 / 2 / 3 | |
| Clock samples | 4 / 4 / 4 | 2 / 2 / 2 | |
| Headers, selectors and tags | 55 / 57 / 56 | 43 / 46 / 53 | |
| Total | 192 / 198 / 195 | 151 / 166 / 168 | 165 |

The steady load had always fitted. Most of the excess was a response to delay, which caused more delay: repeated requests, desks that polled the followers, and halo history.
The model has no parent's acknowledgements of that size, and no start. [Raft's](raft-on-one-transmitter.md) and [the mesh's](mesh-frames.md) cuts are in their own files.

## Changes to the link and the desks

Single regions of 100 detectors at 2% loss, unless stated. Each row was measured by itself, on 6 to 8 seeds from 5150000.

| Change | Gain |
|---|---|
| The responder's offer travels in WELCOME, and clock samples ride in other frames | A cold start's first leader after 10.8 s, not 16.5; timely readings after 26 s, not 41 |
| Sessions with the own replicas and the desks go first | After a region's restart, a desk confirms it in 9 to 12 s, not 13 to 20. A cold start's leader after 8.2 s. |
| Desks poll at the same moments, and ask followers only if the leader is silent | At 10% loss (one seed), 93 / 150 / 163 B/s, from 111 / 174 / 170 |
| Desks overhear a decision's entry | A first alarm's transport has a median of 2.0 s, not 2.5; one of 700 B takes 7 s, not 12 |
| Peers that filled a frame come last in the next | No election during ten incidents with 35% of the seconds missing, where there were 15 |

- **A session** cost its responder about 110 B in three frames, with repeats, and a node has 44 peers. Now it costs 55 to 70 B. The first design had rejected the offer in WELCOME, because a restarted initiator
  would take the member tags of the earlier session for a guess. It now ignores shared sections until a pairwise one shows that the responder has the new session.
- **A clock sample** took two frames of its own, since a queue would have lengthened its round trip. A message now reads the clocks at the start of its frame, and the reply states how long it held the request.
  The error fell to about 0.05 s. My guess that the interval could then grow by 2 in place of 1.25 was wrong: an oscillator that went 20% fast 20 s after the start was 2 s off before its next sample.
- **Backfill starved** where urgent data filled 193 B/s: a catch-up got 5 B/s. A share of 120 B every 3 s fixed that. Consensus has since paced its own catch-up, and that share then only took a fifth of a saturated
  radio for halo history, so it is now 120 B every 15 s. And bulk data pauses for 2 s when a new incident is appended.
- **A 700 B decision deposed its leader.** For 3.5 s the leader sent only to the desks, its followers elected another, and that one sent the same decision. A link for each peer had hidden this.
  My first fix had the followers push long decisions. It was stable, but the decision still crossed the air twice in a row, and both followers' acknowledgements waited behind it.
- **Retransmissions did the same:** three long frames for one desk left a follower 4 s without a frame. A leader's long frames now carry an empty message for its followers, and long segments are acknowledged at once.
  With ten incidents and 35% of the seconds missing, a desk's confirmation still lapsed for 0, 1, 4, 0, 24 and 0 of 210 s (seeds 0 to 5). The 24 s followed an election, after which the new leader sent everything again.
- **When a replica of every region returned at 10% loss,** I guessed that followers' confirmations, neighbors' handshakes and backfill cost the quorum, and now shed them. That was wrong: with or without them,
  about a quarter to a half of the region-seconds had `no_quorum` (one seed), until consensus paced its catch-up.
- **Desks and a region's replicas are now one audience.** That lets a stolen desk guess a member tag of a consensus message, once for each pair of replicas. With 2 B tags, one of the 1,200 guesses in 200 regions would
  pass with a chance of 2%. With 3 B it is 1 in 14,000, for about 4 B/s at a leader. The desk does not parse consensus messages: the push names an offset, a length and a digest.

## Halo counts can no longer be forged

A tag for each of 24 neighbors would cost 24 B a frame. But a region's replicas trust each other anyway, so they can share one. The sender draws a key for each neighbor region and sends it in its offer. A frame has
1 B for each region and a count, 9 B in all, under the rule of one guess. The long tags of an update shrank from 97 B to 33 B the same way.
A wrong tag also no longer moves the replay window, which a stolen neighbor could have pushed ahead to silence a sender.

## CPU

`python -m benchmarks.link_layer` gives 17 us to send a supplied message and 5.5 to receive it, or 37 and 11 with three addressees. The cipher is 1.2 us of that. The frames before encryption took 9.5 us at each end.
I did not win that back. A profile of a simulated site puts 22% in the link layer, spread over 20 functions of which none has over 2%, so only a compiled or batched step would help.
In the full-size run, all of a node's work outside the engine was 11% of its share of a core, and the engine was the limit.
