# Ghosts and duplicates of a hotspot

## Problem

With late data and a dead leader, 11 of 400 hotspots (seeds 1000000 to 1000399) had a ghost or a
duplicate that lasted 60 s; the gate allows none. Fourteen failing seeds were read one by one.

| Cause | Seeds | What happened |
|---|---|---|
| A wrong onset | 1001353, 1000110, 910023, 1000303, 1000089, 1000284 | The field absorbed the fringe's step. A peak of its scatter alarmed with an onset 13 to 172 s too early, and the merge required onsets within 8 s. |
| A late first reading | 1000128, 1000115 | An edge of the unread area got the onset of its first reading, 74 and 108 s late. |
| One-sided matching | 1000325, 1001263, 1141077 | The neighbor allowed for the error of its own one-sided estimate, and waited for the owner to merge. The owner allowed none. In 1000325 each finally merged into the other. |
| One id at two positions | 1000285 | The owner took a ghost's id for the hotspot. The ghost's region kept listing it, because its own estimate lay at its border. |
| An overconfident circle | 1000349, 1000115 | 73 m off with a radius of 26 m, and 84 m with 38 m, from detectors on one side. |
| Two borders away | 1000305 | A beam 309 m from the hotspot. The region in between had explained it; the one that alarmed never heard of the hotspot. |

## Options

| Option | Outcome |
|---|---|
| A wider onset tolerance | Not built. It would need 172 s, and would silence real sources that arrive within that time. |
| Test the total excess against the fringe's scatter | Not sufficient: a target 250 m from a hotspot is within the scatter, and only its own step shows it. |
| Find the fringe's step in the raw counts, and ask for a step of the track's own at any other time | Chosen (`attribution.py`). It needs no estimated onset, and late readings change its answer, so it is repeated every 12 s while the raw counts are held. |
| Keep the incident, and give it the unknown source's estimate | Not built. That estimate has an assumed distance, and the region would not have alarmed on it. |
| The region in between lists the ghost as merged | Not built: a merged source is in one decision only, and the halo carries only the newest. |
| Relay strong sources, acceptances and ended incidents in the halo | Chosen (`NeighborContext`). It is not in the log, so no stored format changes. |

The steps, on the 13 of these seeds that were found at 93ee892, with their scenarios cut 200 s after the last outage or backlog:

| Step | Seeds that still fail |
|---|---|
| 93ee892 | 13 |
| The attribution test; the same allowance in both regions; a fringe yields to a report of its id | 5 |
| Weights by each detector's step in the test against a ramp; relaying; the unread area in the radius | 1 (1000284) |

**Wrong guess:** that the radius should grow by the whole distance to the fourth cited detector. One
overloaded tube then gave a circle of 61 m for an error of 1 m. It grows by the part of that distance
which exceeds a spacing. A factor of 0.6 on that part still missed a source 80 m into an unread area (32 m off,
radius 25 m).

When a source lay in neither of two regions that listed it, the lower region number kept it. In 1141077
that replaced a circle of 18 m by one of 82 m. A radius that is half the other's now decides.

## Second ids

Five of the eight standing sources with a second id had been ended in rain while they stood, and were
found again 33 to 61 minutes later with their old onset. The ended incident had been forgotten after
30 minutes. Four ended ids are now kept for a day. Two more (1000083, 1000265) are false alarms on a
departing stack within 60 m of a source.

A live run showed the opposite error. A source of 20 cps that had stayed 28 s was assumed to move, and
its id passed to a standing one 365 m away, 170 s later. Without any observed motion, the gap may now
be 45 s.
