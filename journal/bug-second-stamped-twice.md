# A quick restart could stamp a second twice

**Found by** the mesh's random fault test; see [mesh-stamping.md](mesh-stamping.md).

**Symptom.** After a restart of under 7 s with a changed clock and two delayed beacons, an acknowledgement covered another count.

**Cause.** The restart guard took the least delayed beacon as the region's time, which is only a lower bound.

| Option | Cost | Why not, or why |
|---|---|---|
| An upper bound from each beacon's round trip on its link, or 3 s without one | A fourth count in 209 of 400 ordinary restarts (grid, 2% loss, seeds 3330000 to 3330003) | It bounds only the last hop, and a relay's own time can be late. It was first rejected for its cost, which was a mistake: a gap is honest, and a wrong acknowledgement is not. |
| Stamp the doubtful seconds, but never report them as acknowledged | None | Two counts of one second would be in flight. Not built. |
| Allow for the 2 s by which the new clock may be slow, as for the 2 s by which the old one may be fast | 3.75 counts a restart on average, against 2.75 | Chosen. It needs no new input, and holds if either the clock or one beacon is within 2 s. |

**Tests.** `tests/protocol/mesh/test_stamping.py`, with 500 generated pairs of clocks for a restart without downtime.
