# What an operator's response covers

## Problem

A response belonged to an incident id, and only an all-clear lapsed, at 3 times its strength. So a
source planted 18 m from a closed incident was silent at 3,100 cps, an acknowledged 4 cps alarm could
become 2,000 unheard, and a dialog that was opened before a colleague's Threat could clear it.

## The form of a revision

Only the last was built.

| Option | Why not |
|---|---|
| A counter of decisions | Stale every few seconds, and desks receive regions in different orders. |
| Milestones in each region's log, which a response names | The baseline is the last milestone, not what she saw: 4.0, she sees 7.9, and 8.1 sounds. Estimates of two regions cannot be compared. |
| The estimate on her screen, with a sequence for each sighting (chosen) | |

Every later estimate is compared with it, so a change that reverts still counts, and the result is a
function of the sets of decisions and records. A sighting keeps 128 estimates; thinning by the least
detour through position and log strength keeps the excursions.

## Thresholds

`python experiments/incident_revisions.py SEED`, with the engine of release 0.1.0. An operator
acknowledges 10 s after each sound. Six cases of 25 sources stand for 30 minutes, and then a second
source arrives at 0 to 40 m, or the first returns 18 m away. Three cases are at 4 cps.

| Rule for a step up | Seed | Sounded after the event | 4 cps sources that sounded while unchanged |
|---|---|---|---|
| 2 times; or 1.3 times with each estimate outside the other's interval. From a later, weaker estimate only if the intervals are disjoint. | 100 | 146 of 150 | 2 of 75 |
| The same test from the later estimate too | 100 | 150 of 150 | 5 of 75 |
| The same | 200, fresh | 149 of 150 | 11 of 75 |
| Also 1.5 times, if the new interval excludes the old estimate (chosen) | 100 | 150 of 150 | 8 of 75 |
| The same | 300, fresh | 150 of 150 (95% bound: 98%) | 8 of 75 (95%: 5 to 20%) |

None of the 75 sources of 20 or 500 cps sounded while unchanged, in any row. The misses had one cause:
she answers the first estimate, whose interval (2.5 to 8.2 cps) already holds the sum of both sources.
The first guess, that disjoint intervals were needed to keep noise out, was wrong in the costly
direction. What remains is an extra acknowledgement for about one faint source in ten, and after a first
estimate that was too low (6.6 for 12 cps in the live console test). The desk cannot hear a second
source that changes neither the engine's estimate nor its list of incidents.

## Moving sources

With the stationary test, strength scatter along a track sounded again and again. A moving source now
has to double and leave the interval that she saw. Further sounds for five sources over 1 km each:

| Source | Stationary test (seed 100) | Chosen (seed 100) | Chosen (seed 200, fresh) |
|---|---|---|---|
| 20 cps at 1.4 m/s | 49 | 12 | 11 |
| 20 cps at 8 m/s | 14 | 1 | 2 |
| 500 cps at 1.4 m/s | 18 | 12 | 10 |
| 500 cps at 8 m/s | 2 | 0 | 0 |

A walker still sounds about twice more, mostly for its position: an acknowledgement 10 s after the alarm
comes before the second displacement, which is what makes it "moving". One displacement would not do,
because a second source 40 m away also moves the estimate once.

## The estimate that is shown

The newest estimate of any region won, so a neighbor's one-second fit (76 m off, 81 cps for 2,000) could
stay on the screen. The largest statistic would instead keep a dead region's position for a source that
has moved on. Nats per second of evidence measures how well a region sees the source, and is compared
only among estimates that no established one has outdated.

## Checking the test

`tests/desk/test_two_desks.py` passed at its first run, so four faults were planted: unchained notice
keys, ignored returns, all-clears that never lapse, and a silent loss of a threat. It failed on each.
