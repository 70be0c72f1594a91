# A full radio: where its bytes went

## Problem

At full size, at 10% loss in a storm, one replica of every region was down for 35 s. Afterwards 219 of 500 regions read `no_quorum` at once, and 132 still did after 270 s.
A simulated working port of 900 detectors showed the same: 17% of the region-seconds in the 150 s after the return (seed 5650200). I traced every frame of it by kind of message.

| B/s in the middle region, after the return | Leader | The other follower | The returning one |
|---|---|---|---|
| Entries, for both followers and for the catch-up | 84 | | |
| Replies with counts, or requests and answers | 9 | 8 | 15 |
| Mesh acknowledgements, and counts that the leader missed | 2 | 57 | 7 |
| Halo, with its requests and answers | 12 | 41 | 38 |
| Reports to desks | 16 | 6 | 6 |
| Handshakes, clocks, retransmissions | 17 | 9 | 28 |
| Headers and tags | 52 | 53 | 56 |
| Total | 192 | 174 | 150 |

No single row is the cause. Two radios carry what three did, and at 95% each hop waits about 1.5 s. What could be removed were responses that made the load worse.

## Changes

The figures are from single simulated runs on seeds that I tuned on, from 5650200 to 5651501. To afford them, most runs reviewed only every sixth second and gave followers no engine.

| Change | Gain |
|---|---|
| An append in its long form starts each entry at a byte | A desk overhears a decision again while a follower has a gap. With six changing sources and an empty disk, the leader's pushes fell from 22 to 3 B/s, and the follower's replies from 18 to 0 to 6. |
| Mesh acknowledgements take what other traffic leaves of 86% of the radio, and a request's timeout starts when it is sent | One region's 35 s outage at 10% loss is backfilled in 109 and 112 s, not 144 and 161 |
| A confirmation needs the receipt of a later entry, and any later commit | With the changes below, 6.4% of the region-seconds are unconfirmed |
| A term's first entry holds one second; a new leader does not send what the follower holds, or count a dead peer as live | Commits resume at 10% loss after 6.6 / 10.1 / 13.4 s (p50 / p90 / p99 of 120), from 7.0 / 11.6 / 15.7 (90) |
| Replies for a catch-up share its pacing; a catch-up waits for an uncommitted decision; a lost link acknowledgement is repeated; a busy node rarely calls dead peers; a reliable broadcast is not also repaired | Each removes 3 to 10 B/s or a duplicate frame in the traces. Their effects on delay are within the noise, and I did not measure them apart. |
| Health reports are urgent | At full size they had starved for up to 200 s, so a desk learned of a finished catch-up minutes late |

- **The largest waste was an accident of encoding.** The leader finds a decision in its message by searching for its bytes. The long form packed entries at any bit, so the search succeeded one time in eight.
  Whenever a follower had a gap, a 540 B decision crossed the leader's radio twice, and a follower's twice more when each desk fetched it. No test had both a gap and a long decision.
- **Backfill was limited by its requests, not by the leader,** against what the earlier notes said. The heads' parent held 60 to 70 unsent entries. Its own acknowledgements pushed it over 85%, after which
  it sent 37 B/s for 10 to 20 s on a half-idle radio, and requests timed out before they had left. A leaky bucket over all its traffic has no such cycle.
- **A confirmation by receipt alone** is Raft's usual ReadIndex, and gave 2.6% in place of 6.4%. But a desk then showed `clear` while the log had not advanced for over 10 s, with evidence up to 17 s old.
  The simulation's check of P4 refused that, rightly: such a log cannot deliver an alarm. So a commit must still follow the poll. It need not be that of the newest entry, unless a decision is waiting.
- **`SNAPSHOT_COST_FACTOR` is 1.5 again.** Nothing had shown 1.1 to be better. Entries outlast a change of leader and need no archive repair, and a snapshot does neither.

## Found on the way

- A desk that polls seven replicas every 0.6 s fills its own transmitter, and its request for a decision then never left. It now polls only the leader while it has a backlog.
- A leader started the region's time after 8 s without the one desk that had kept it, because a burst took two polls. It now waits 14 s for that desk.
- `corrupt-disk` checked the archive before the node had read the damaged page. It now waits for a pass of the scrub, and its failing seed 5260100 passes.
- `chaos` gives a region a fault every 100 s, but allows 300 s for a catch-up. With one radio the two overlap, and a failover was held to 10 s while the only other replica was still empty.
  The checker now measures from the end of the other fault, and counts every case that this excuses.

## Results on fresh seeds

[The manual](../docs/reliability.md#the-radios-targets) has today's figures, from two trials. Against [the four trials before](one-radio-results.md), a backfill takes 161 and 178 s in place of 211 to 241.
The other targets did not move beyond the noise: the slowest failover at 10% loss took 17.3 s (17.4), so the 13.4 s on my tuning seeds was luck. A reading costs 31.7 B (31.4).
One hotspot's backlog at 10% loss lasted 277 s in place of 563 (seed 5650100). Ten incidents with 35% of the seconds missing cost 0 to 2 s of confirmation in six runs, where one had cost 24.
One empty disk's archive took 644 s to repair, against 445 to 456 in three runs before. I have not found out whether these changes caused that.

The 17% and the 6.4% above are not like for like, since the first run had the whole engine. The full-size runs are the fair comparison.

## What still stands in the way

At full size, the same fault now leaves at most 113 regions without a quorum in samples 30 s apart (158 in those of 10 s), and 42 after 290 s. The surviving radios stay at 183 to 187 B/s. An empty disk then needs 341 s at the median.

- A leader with one follower has about 50 B/s left for a catch-up, and 35 s of absence cost about 6 kB at 10% loss: 3 for the entries, and the rest for counts, lost broadcasts and repeats.
- A lost entry stops commits for 4 to 6 s, since its report, its repair and perhaps a request for counts each wait behind a frame. Repeating every entry would cost 55 B/s.
- The slowest failovers are bursts of 3 to 4 s on the one remaining pair of links, which 7 to 10 messages cross in turn.
- Spread nodes at 10% loss: the leader sends 198 B/s, of which 101 are entries, 46 headers and 25 its own third of the mesh. Followers hear only a third of the counts, so a reference saves little. I changed nothing there.
- A cold start's first confirmation takes 10 to 11 s: 4 s of handshakes with 2 replicas, 2 desks and 8 heads, and then six exchanges that share the radio with the mesh's handshakes.
- Not built: a snapshot that outlasts its leader, counts from the other follower, and replies coded against each detector's mean.
