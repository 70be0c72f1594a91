# A source in a street read 10 to 100 times too weak

Found by an independent test of the engine, and confirmed by an independent model of streets.

## How it showed

A source of 300 cps parked between buildings that pass 3%. On 20 of 20 sites it read 3 to 32 cps. It was outside its circle on 16, over 25 m off on 6, and had ghosts on 7.
An alarm on a source between walls could also end as `signal_lost`, after the tracker had taken its misfit for a move.

## Cause

`SourceFit` and the scene allow a scatter of at most 0.5 about the inverse-square law. The many hidden detectors outweighed the few in the street, and those then became further sources.

## Fix

`OcclusionTest` runs where the fitted source misfits. Each detector is in the line of sight or gets a lognormal share, whose median is 1% to 30%. If that model beats its rivals, the estimate is its posterior.
`Estimate.sightlines` holds the detectors that get more than the walls pass, so `predict_excess` is right for every later test. The scene has no walls, so it pauses while such a source stands.

## What failed

- I first scored the rivals by least squares, with errors in proportion to the measured excess. That bounds an outlier's cost at 5.5 nats, so one open source beat the walls on 30 of 30 sites with two lit detectors. Scored with the same lognormal densities, the walls win on 29.
- With only up to four open sources as rivals, six existing tests failed. Eight doubled counters, a shielded source's lobes, eight simultaneous sources and a patch of rain all passed for walls. The rivals now include a cable, lobes and a common rise, and walls need 0.2 nats for each lifted detector.
- Resuming the scene after 30 minutes let it replace 100 cps by 17 to 21 on 2 of 3 sites, once a second source arrived. It now resumes only for an accepted source.
- Pausing the scene hid a second source, as an independent test showed. Ten cps arrived 45 m from a walled source, and a refit took it for new sightlines on 4 of 6 sites. `Tracker.change` now gives a rise its own track, unless
  a bright detector has dropped or a growth explains it as well. All 6 sites then have two incidents.
- Walls also absorbed a source that arrived in the same second, 100 to 120 m away, on 4 of 8 sites. They must now beat walls plus one source in the open, and all 8 have two incidents. At 45 m the two remain one incident.

| Mean counts of 30 sites a row, on the seeds that I tuned with | Taken for walls | Circle holds, before → after | Strength holds |
|---|---|---|---|
| 300 cps, buildings pass 3% | 30 | 5 → 30 | 0 → 30 |
| 30 cps, buildings pass 10% | 17 | 25 → 30 | 5 → 22 |
| 30 cps, each facade passes 30% | 23 | 17 → 30 | 4 → 27 |
| 20 cps, two detectors lit | 29 | 1 → 28 | 0 → 25 |
| In the open, with a beam or lobes, or moving (5 rows) | 0 | Unchanged | Unchanged |
| 2 to 8 sources (3 rows); a source in a patch of rain (2 rows) | 1; 2 | | |

## Cost

The test takes 50 to 230 ms on a busy core, for each estimate that misfits. While such a source stands, only the classifier finds further ones in its region. If it doubles, its strength often stays, and a circle appears beside it.
A faint source behind walls shows no misfit, and still reads too weak. A moving source's path has no walls.

## Test

`tests/engine/test_ambiguous_positions.py`: `test_a_source_in_a_street_is_one_incident_of_its_strength`
