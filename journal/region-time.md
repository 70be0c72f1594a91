# Region time

## Problem

A reading is identified by (detector, second), and acknowledgement is cumulative. If a fast clock
stamps a future second and the log accepts it, the real reading of that second is later acknowledged as
a duplicate. Any one machine's clock may be wrong by minutes.

## Options

- Trust the leader's clock. Time then jumps at each election, and one wrong leader poisons the log.
- Identify readings by a per-detector sequence number. It needs a durable counter in each detector, and
  the engine still needs each reading's second.
- Chosen: each replica takes the median of the replicas' wall clocks, or a peer's region time if that
  is later, and never steps back. Detectors take their time from the acknowledgements.

With only two clocks that disagree, the replica waits 20 s for the third and then takes the earlier:
a step forward later leaves a gap, while a step back would stall stamping. A clock within 2 s of the
agreed time is used as it is, because a peer's time arrives late by the link's delay.

The first version believed one report from each peer. After a power loss of every machine in a
20,000-detector run, one replica of 600 ran 3 s behind for 50 s, and its 29 detectors stamped 511 counts
with the wrong second. The likely cause was two reports that waited in a queue during start-up. A delay can
only make a peer look slow, so a replica now overrules its own clock downward only after three reports
from each peer, and takes the least delayed.

## Limit

Two fast clocks of three move the region's time forward, and it stays ahead after they are corrected,
since the log already holds those seconds. Verdicts remain right, but their times are wrong, and the
halo is dropped between regions whose times differ by more than 30 s.
