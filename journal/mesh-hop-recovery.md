# Mesh rounds: merging, recovery from hop loss, and CPU

[mesh-frames.md](mesh-frames.md) has the design that replaced these frames. The code and `experiments/mesh_options.py` below last stand in 0d32f47a.

## Problem

A frame costs 22 B and a reading 0.6 B, so the number of frames decides bytes, delay and CPU. The
floor for the two-hop grid is one frame per detector: 28 B and 0.175 s for a leaf, 0.36 s in all.
Loss comes in bursts with a mean of 1 s, so a lost round is followed by another a third of the time.

## Recovery

    python -m experiments.mesh_options 8 7000 3

Grid, 8 trials of 12,000 readings. Bytes include acknowledgements. CPU is the whole simulation with
the radio, on a loaded machine, where it varied by a factor of two between trials. The 10% channel
also duplicates and reorders 5% each.

| Option | 2%: B a reading | frames | CPU (us) | delay p50 / p99 (s) | 10%: B | delay p50 / p99 / max (s) |
|---|---|---|---|---|---|---|
| End-to-end requests only | 44.9 | 1.45 | 87 | 0.38 / 7.7 | 57.5 | 0.46 / 24.1 / over 60 |
| Repeat the last round in each frame | 54.5 | 1.44 | 105 | 0.50 / 6.9 | 66.3 | 0.56 / 18.1 / over 60 |
| Repeat the last three | 75.3 | 1.45 | 134 | 0.74 / 2.8 | 86.5 | 0.80 / 14.3 / over 60 |
| Hop acks (the radio's reliable stream) | 55.0 | 1.89 | 125 | 0.38 / 2.6 | 74.8 | 0.70 / 5.2 / 12 |
| **NACK on a sequence gap** | 44.6 | 1.45 | 74 | 0.38 / 3.0 | 60.6 | 0.46 / 8.9 / 44 |

- **Wrong guess:** repeating looked free at 0.6 B a reading. But a self-contained block has 4 B of
  header, every byte delays each round by 5 ms a hop, and one repeat does not outlast a burst. Merging
  the repeated seconds into one record would about halve its cost, and still not beat the NACK's.
- NACKs cost nothing at 2%: they replace a request and a run that would have crossed every hop.
- **Hop acks are better at 10% loss**, which I did not expect: even with half the relays dead their
  worst delay was 27 s, against over 100 s. They cost 23% more bytes and 30% more frames always, and
  the stations' CPU budget has no room for that, so NACKs are the default.
- Two hybrids gained too little (4 trials, p99 at 10%, against 9.1 s): reliable late records only,
  8.5 s for 8% more bytes; reliable for 30 s after two NACKs, 6.8 s for 15% more.
- Rejected on paper: a NACK when a child's frame is overdue. On an overloaded host every frame is
  overdue, and the NACKs would add load.

**A bug that only the fresh seeds showed:** one harbor relay in 20 regions sent 190 B/s without a
fault. Its parent had asked for 15 messages; by the time they came, the oldest were 16 behind, which
modulo 32 is ahead. That opened a new gap, and so on without end. A sender now repeats only its
last 11 messages. The table predates the fix.

## Merging

A relay waits for each child for that child's own usual delay (a decaying maximum) plus 60 ms. This
follows re-routes, frame sizes and clock phases without knowing the tree. Not waiting at all gives
the same median (0.38 s) but 51.6 B and 1.70 frames a reading, and 123 B/s in place of 95 on the
busiest relay.

The code is stateless (exponential Golomb offsets from the block's minimum), so any frame can be lost
or sent to another parent. A hotspot of strength 100,000 adds under 1 B a reading.

**What failed:** late readings were first forwarded as the blocks in which they came. On a chain of 15
hops each reading then had a 4 B header of its own, 40 detectors needed 280 B/s, and the tree
collapsed. Merging by second was not enough, because a deep tree delivers a few readings of many
seconds. The late record now gives each reading its own time step.

## CPU

The first version took 56 and 46 us per detector-second and 21 and 19 us per gateway message (two runs,
alternating with the new code, load 21). Coding blocks on a plain integer, a fixed acknowledgement header
and one poll less per acknowledgement gave 42 and 38 us, and 15 and 14 us. These were made together
and not timed singly. What remains is spread evenly over about 40 small calls.
