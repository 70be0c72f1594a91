# Backfill: the replica pulls

## Problem

After a 10-minute outage a region's detectors hold 60,000 readings. Its 24 mesh links could deliver
thousands a second, but its replication link commits only about 100 beyond the fresh ones. Backfill
must neither fill the replicas' memory nor delay fresh counts.

## Decisions

**Pull, not push.** A detector cannot know how many others are backfilling, nor whether a missing
reading is lost or only awaits its commit. The replica knows both. Its acknowledgement names the
seconds to resend, so a detector needs no retry timer and no rate. The limits are a credit of 100
readings a second, none while 500 readings are uncommitted, and 200 unanswered per link. Because
requests are exact, the selective acknowledgement can be one span from the first hole to the last.

**Send only in the gap between rounds.** Priorities do not help once a long frame is on the air.

`python -m experiments.mesh_options 8 7000 3 default no-gaps` (in commit 0d32f47a): 100 detectors cut off for 600 s, 2%
loss, 8 trials, and a log model that takes 100 extra readings a second (so the floor is 600 s, less
what the replicas hold).

| | All arrived after (s) | Fresh delay meanwhile, p95 / p99 (s) | Most readings held by a replica | Received per reading |
|---|---|---|---|---|
| Gap scheduling | 592 to 606 | 0.46 / 3.06 | 1,480 | 1.03 |
| Priorities only | 591 to 602 | 0.80 / 3.06 | 1,476 | 1.03 |
| No backfill running | | 0.54 / 3.00 | | |

## What failed

- Sharing credit evenly among all slots gave runs of 4 readings with 12 B of overhead. Runs are now
  up to 48 s, and bridge short gaps.
- A relay overwrote a held acknowledgement, and its request, with the next one. That lost most first
  requests after a re-route.
- Credit went to whichever link was acknowledged next, so small trees ran minutes ahead of large ones,
  and the engine would have seen a past source at some detectors only. Old seconds now go to the link
  that is furthest behind.
- Sorting retries last starved them: one second arrived between 779 and 1,213 s across detectors,
  and between 781 and 921 s without that rule.
- A doubling timeout treated lost requests as congestion. It now grows by a third of the wait.
- Backfill could not share a frame while an acknowledgement was due, and a crowded relay always has
  one. With half the relays dead at 10% loss, 192 of 84,480 readings took over 30 s; now 34 do.

## On one transmitter

At 10% loss, a 35 s outage of one region's nodes was backfilled at 12 readings a second. The log has to take about 7,000: the outage, the restart and what a start had left.
One region without neighbors, seeds 5220000 to 5220003, which I also tuned on:

| Change | All committed after, s |
|---|---|
| The link layer's share for backfill (1 seed) | 245 |
| A follower forwards a block only once the leader has stopped logging it and all before it; at least 40 B of backfill an entry | 230 to 295 |
| The limit of uncommitted readings is 15 a slot, not 500; at least 60 B an entry | 165 to 285 |
| The trees stay in place through the outage | 145 to 210 |
| Saturated nodes shed load, for the quorum's sake (3 seeds) | 180 to 220 |

The first guess, that the leader's share was too small, was only half right. The heads' parent holds 300 to 500 fresh readings merely because a lossy log lags, so it almost never requested.
A fixed limit of 1,500 let three spread nodes hold 1,786 each, hence the limit for each slot.

A follower skipped its forward after any entry of two seconds, taking it for a leader's backlog. With a leader that hears no detector, that skip made the next entry as large.
Subtracting the count of the last forwards overshot: at a start both followers sent 140 to 180 B/s of what the leader held. The forwarded keys themselves now decide.

Whole runs cost 0.3 B a reading by reference. Fresh seconds that a stalled log has turned into backfill cost 1.3 to 2 B, since each lost frame splits a run. So a stall after the restart costs twice.
