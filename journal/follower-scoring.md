# Who runs the engine, and who gets the halo

## Problem

A new leader must alarm within 10 s of when the old one would have, so it needs the learned
background and the last minutes of evidence, its halo's included. Three replicas that each score every
second, and each receive eight halo streams every second, cost three times the engine and 48 frames a
region-second, against a budget of 5 ms.

## Options (estimates; only the last was built)

| Option | Cost | Why not |
|---|---|---|
| Every replica scores every second, halo streamed to all | 3 engines, 24 halo messages a second | CPU |
| Leader only; engine state replicated through the log | 6 kB a copy: 10 B/s at one copy in 10 minutes | The link has about 7 B/s of room, and the new leader lacks the halo's evidence |
| Leader only; the new leader fetches the halo when elected | 1.3 kB a neighbor, 7 s | Halo backgrounds are never learned on followers, and the fetch uses most of the 10 s |
| Followers run the engine in 10 s blocks, with the halo in 10 s blocks | 8 + 1.6 halo messages a second | chosen |

A follower stays 14 s behind the log so that halo blocks are not late data. When elected it scores
those seconds at once, and switches its subscriptions to every entry from its cursor.

Followers first repeated every retest, which was 61 to 67% of all engine time. They now review only sudden rises, page ends, the second of each logged
decision, and the end of a block in which a review was due. Adopting sources from the decisions alone would leave out faults and obstructions, which are not logged.

The leader scores an entry when it appends it, not when it commits. That puts the decision in the same
frame as its readings and saves one round of replication (about 0.7 s). If another leader overwrites
such an entry, the engine has seen readings that the log lacks, so it is rebuilt from the last
checkpoint by the code path of a restart. Rolling back only the incidents would be cheaper, but a later
alarm could then cite a reading that no log holds.

## A failure: the snapshot's engine state

A checkpoint holds the engine's state of 300 s earlier, and a restart replays the readings since then.
Snapshots first used the same state, but their receiver has none of those readings. Its engine saw a
300 s outage, and learned a new source into the background: when it was then elected, 5 of 6 simulated
runs raised no alarm, and one read clear. A snapshot now holds the state of 16 s earlier. The three
runs repeated with it alarmed at 46, 33 and 48 s, against 35, 30 and 48 s without the snapshot.
