# Ghosts and duplicates of a hotspot

[The scene](scene-fit.md) has replaced the tests of this design. Their last commit is fbafdb3.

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

## Fresh seeds

Each row is a new batch, on the code with the fixes of the rows above it. The scenarios were cut as above, which also
changes their counts. Other parts of the engine changed between the batches.

| Seeds from | Lasting, of | Cause and fix |
|---|---|---|
| 1141000 | 1 of 126 | The neighbor did not recognize a one-sided estimate. The lower id now yields after 18 s. |
| 1141200 | 0 of 233 | |
| 1142000 | 1 of 350 | The fit chose a counter ceiling that did not exist, and healthy tubes were quarantined. Fixed in `fit.py`. |
| 1144000 | 3 of 244 | A vehicle's dip just after the fringe's step looked like a step of a source. A logged position on top of a detector predicted 720 cps there, which nothing explained. The owner did not take over a source 18 m inside, from a frozen estimate. |
| 1145000 | 1 of 444 | A new leader did not publish a better estimate, because it cited no newer second. |

That is 6 of 1,397, each of another cause. With all of these fixes (e14268b), the uncut scorecard has 1 of 400 from seed
1147000, and every hotspot alarms. That is a tenth of the old rate, but the gate of none is missed. In 1147211 (`harbor`,
`composed`) a source of 2.7 cps is listed for 116 s in rain, 260 m from the hotspot and with its onset. Its cause was not traced.

Seed 1000284 is not fixed. A fringe of 0.4 cps and noise gave a peak of 2.3 cps, while the hotspot's whole region
was unread for 250 s. The step around it had 25 nats, but only 1 nat against a ramp.

The test for an unknown source could withdraw a real source in rising rain. It withdrew none in 65 `weather-delay`
seeds, before its level was measured at the nearest detectors. `beside-hotspot`, seeds 1100000 to 1100047, finds
94 of 144 targets within 90 s with and without the tests.

**Wrong guess:** that the test for an unknown source suits any track. It replaced an estimate that was already distant
by another, which then alarmed and hid a suspect. It now needs a detector within two spacings.

**Wrong guess:** that a stronger estimate explains a weaker one. A distant estimate of 36,000 cps kept its incident
beside the real source of 950 cps. An estimate with a radius over two spacings may now merge into any other.

## Time

The companion test was 27% of the engine's time beside a hotspot. With 169 detectors, Cholesky factors took a fringe's
fit from 12.2 to 8.2 ms, and single precision a peak's test from 7.4 to 4.3 ms; the log ratios changed by under 1e-5.
These were measured on a busy machine. Testing less often was not tried, because it would delay companions.

## Second ids

Five of the eight standing sources with a second id had been ended in rain while they stood, and were
found again 33 to 61 minutes later with their old onset. The ended incident had been forgotten after
30 minutes. Four ended ids are now kept for a day. Two more (1000083, 1000265) are false alarms on a
departing stack within 60 m of a source.

A live run showed the opposite error. A source of 20 cps that had stayed 28 s was assumed to move, and
its id passed to a standing one 365 m away, 170 s later. Without any observed motion, the gap may now
be 45 s.

A passage that one detector shows first is listed as standing, and its duration understates its speed. A moving track
whose course leads back to it now continues it. That fixed 3 of the 6 `moving` seeds from 1100000 to 1100079 with a second id.

Two regions that nearly meet at a corner are not adjacent, yet both saw a target there and listed it (`beside-hotspot`, 1182116).
A source within two spacings of the relaying region is now relayed at any strength.

## A source that no region listed

Two late changes each lost a strong source on a site of one region. A source that passes within one 60 s row leaves a ridge, which this test took for
the fringe of a source 270 m outside (2 of 24). Where every counter wraps, a course replaced the fit and ran away from the site (2 of 8). Both estimates
had no fit's statistic, and such a track outside the bounds was left to a neighbor, even where there is none. A track that doubles several detectors now
alarms without one, unless a live neighbor is nearer or may still report. A course replaces a fit only among the detectors. The ridge is still
published as one vague position, not as a road.
