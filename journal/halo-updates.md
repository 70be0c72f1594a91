# The halo on a full radio

## Problem

In a storm, a region's updates, requests and answers took 20 to 55 B/s of its three radios on average, and over 100 B/s in the busy region. I traced nine simulated regions by kind of message.

- An update had all sources and relayed sources, in up to three frames, for 24 replicas. At 10% loss several missed each one. Each of those requested it, and got its own reliable copy of 200 to 600 B.
- Those copies waited in the bulk queue, so the requests were repeated, and went to other replicas, the leader among them. It sent up to 66 B/s of answers.
- A lost update also lost its pins, which cost another request and answer.
- The counts gave way. After a node's return, the neighbors' leaders got 36 to 50% of them.
- A restarted replica became the sender as soon as it had caught up, with sessions to a third of its neighbors' replicas. It also requested 64 s of history from every neighbor during its catch-up.

## Options for repairing a lost update

| Option | Verdict |
|---|---|
| Differences, with an answer to each replica | The answers still grow with the loss. |
| One difference from the oldest requested state, with recent states kept at each receiver | A receiver that skipped the base cannot use it. Counted on paper, each loss then costs a second one. |
| Differences from a state that is sent whole every 30 s | That state needs 2.2 broadcasts to reach 24 replicas at 10% loss, which cancels the gain. Counted on paper. |
| Repeat the whole state periodically, without requests | It costs bytes when nothing changes. |
| The next broadcast has each difference since the oldest requested state, or the whole state if that is shorter | Chosen. A receiver keeps one state, and a request changes no byte count beyond the budget. |

With 24 receivers at 10% loss, 92% of the updates are missed by one. So differences save little in a storm, and the gain there is the budget and the shared answer.
My first budget was 18 B/s with a wait of up to 12 s. A neighbor's view was then over 15 s old in 6.7% of the samples after the return, against 2.5% before, so it is 24 B/s and 9 s.

## Other changes

| Change | Reason |
|---|---|
| A notice of pins covers the last 400 s of decisions, and is sent every 30 s at most | A lost one needs no request. Pins only hold back expiry, so they are not urgent. |
| Two seconds share a message while the radio is over 75% full | A message's header, digests and tags take about 40 B, as much as its counts. It delays the halo by 0.5 s on average. |
| A message of counts fits one frame | Two frames are lost twice as often. |
| The row at the border goes first | See below. |
| After a long absence, a substitute stays the sender for 120 s. The leader's notice comes every 2 s. | The returning replica opens its sessions meanwhile, one in 6 s. My first version held the role for 240 s after any silence. The substitute is the heads' parent, so two followers then sent 188 and 74 B/s without any fault. |
| Only a replica that has caught up requests history and pins, first where it has a session | A restart no longer starts handshakes and transfers beside its catch-up. |

## Results

Nine simulated regions at 10% loss, with a district's traffic, in which each region loses one node for 35 s. Each cell is before and after, as a mean of the regions, in one run each.
On seed 6820005 only these changes and [the differences](decisions-as-differences.md) differ, with the first budget, and I tuned on it. Seed 6820007 is fresh, but its second run also has the new entries and catch-up.

| Phase | Updates, requests, answers and history, B/s: 6820005 | 6820007 | Share of the counts that neighbors' leaders got: 6820005 | 6820007 |
|---|---|---|---|---|
| Before the fault | 30, 13 | 25, 9 | 91, 90% | 104, 92% |
| A node is away | 33, 16 | 20, 15 | 56, 59% | 52, 65% |
| The first 60 s after its return | 45, 15 | 34, 13 | 36, 51% | 37, 66% |
| The next 100 s | 55, 19 | 51, 22 | 48, 70% | 50, 81% |

The share also falls when a region's own log lags, and exceeds 100% with repeats. Handshakes between regions fell from 29 to 18 B/s in the first minute after the return, and rose from 7 to 12 in the next 100 s.
A leader's view of a neighbor's incidents was over 15 s old in 3.4% of the samples on seed 6820007, against 3.1% before. So the budget gains no freshness.

## What a thinner halo costs

A full radio used to drop whole seconds. It now drops the second row of detectors first. I scored sources of the target strength within 25 m of a border, with the halo thinned from 30 s before the onset (seed 6820200, paired trials).

| Halo | Dry, alarms in 90 s of 84 | Median delay | In a first shower's rise, of 70 | Median delay |
|---|---|---|---|---|
| Whole | 80 | 32 s | 40 | 49 s |
| The first row only | 80 | 31 s | 40 | 48 s |
| Two seconds of every four | 79 | 36 s | 38 | 53 s |

Each count has a 95% interval of about 5 points when dry and 12 in rain, so only the delays hint at a difference. [An earlier study](region-size-detection.md) found a permanent halo of one row 5 points worse in rain, over
whole regions. So the second row is dropped only when it does not fit, and not whenever a node is away, as I first planned. I did not measure false alarms with a thinned halo.

## Not built

Counts near a hotspot take 8.5 to 9.7 bits, against an entropy of 5.0, because a self-contained block has no mean for each detector. A predictor from the previous slot gave 6.4 to 7.2 bits on the
recorded log of such a region, and nothing elsewhere. That is about 16 B/s, on the senders beside a hotspot only. Shared means would be better, but a receiver that missed them could decode no counts.
