# Moving sources are subtracted

## Problem

0.4.0 masked a moving source: each page of its passage gave every detector a variance of four times the squared excess that the source could
have added. One patient of 20 cps hid a target source 70 m away until she had left. On `beside-mover`, 30 of 96 targets alarmed within 90 s and 25 m,
against 67 for an oracle that must fit the mover too. A standing source of 10 cps that arrived with a moving one took over 90 s on 5 of 110 seeds,
because its own counts widened the mask. Narrowing the mask ended a parked source on 4 of 362 sites, and was undone.

## Options

| Option | Result |
|---|---|
| A separate trial monitor: spline paths and standing sources in one fit, which also alarms | 418 of 720 timely, against 208 for 0.4.0. It has no rain, stacks or gaps, and 11 of 90 faulty detectors alarmed (2). |
| A path as a term of the standing scene's solver | Not built. That solver holds bins x bins x slots of information, which is 7 MB at 80 bins, for every step of every fit. |
| Paths as a block of their own, subtracted in `History`; the standing tests alarm on what is left (chosen) | 66 of 96 on the tuning seeds of `beside-mover`, with every rival of the standing tests still in force. |

## Decision

A path is a linear spline with knots 4 s apart and a Student prior on its acceleration, with two drifting harmonics and three scatter terms for each detector.
Each detector's terms are eliminated by a Schur complement, so a step of one path takes about 3 ms. The paths share the flux and the priors of the standing scene,
but not its solver. `History` subtracts them, so the screen, the classifier and the verification all run on what is left.

A path that is fitted alone absorbs a part of any step beside it. That makes the residual too quiet, which is safe for false alarms but hides a source. So a step is
fitted together with the paths, and is left whole in the counts only if that scene wins by about the alarm threshold. No test of standing sources had to change for it.

Three mechanisms stay from 0.4.0, because they search globally where a fit is local: the grid of straight paths finds a new mover, proposes a turn, and tests presence.

## What each change gave

Tuning seeds. "Trial" is 20 seeds each of a walker of 20 cps at 70 m, one of 60 at 110 m, a truck of 20 at 70 m, and a walker with parked cargo. The trial monitor alarms in time on 60 of those 80.

| Change | Result |
|---|---|
| First port, 12 seeds of those four kinds | 25 of 48 timely |
| Spreads learned from the scene with the likely step, and a fit every 8 s instead of 2 | Trial: 52 of 80, 5 extra ids. CPU with a walker: 25 to 15 ms a region-second. |
| Second-order correction of the scatter; tests of fringes on net counts | Trial: 53 of 80, 1 extra id |
| Likely steps persist between fits, and are subtracted in the search for a turn | `beside-mover`, 96 seeds: targets with a mover's id 12 to 5, with a second id 5 to 0; 66 timely before and after |
| Not merged: a departure is tested with a path, against the standing source with any one step | The same seeds: 68 timely |

## What failed, and wrong guesses

- **Learned spreads hid the source.** An absorbed target raised the scatter from 0.15 to 0.35, under which its evidence stayed at 8 nats. With the spreads
  of the scene that has the step, the same counts gave 18.
- **Gauss-Newton crawled on the ring around a detector.** A source beside one needed over 13 steps, so a faulty detector seemed 20 nats likelier. The first guess was that
  the movers absorbed the corroboration. With a second step for the scatter alone, 2 steps gain the same.
- **Favoring the source over a fault by 3 nats**, the cure for that wrong guess, let 7 of 50 faulty detectors beside a walker alarm, against 0 of 50 without her. The paths
  made room for the source at the neighbors, and the classifier took that for corroboration. It was removed.
- **One spread for both harmonics** left a ghost beside a source with two lobes. A wrong early path still inflates the scatter.
- **A faint mover's path jumped to a new standing source**, and gave it its id. The likeliest scene does that, because an arrival costs the alarm threshold. The track now keeps
  the scene with the step, from 3 nats on, and only the subtraction uses the likeliest scene.
- **A retimed onset before the first fit** started a path 4 s late at a quarter of the strength, and its first seconds became a second source.

## Ids

A lost id continued by rules on distance, speed and course, so a standing source 114 m off a truck's lane took the truck's id and its registration. It now continues by the odds
in `continuation.py`. With the weaker of the two strengths in the test for an unseen passage, that source still had even odds, so the test uses their geometric mean.
A threshold of 2.5 nats for a standing successor broke a source that parks on its course after 45 s hidden (2.4 nats; off its course, 0.1).

On 20 seeds of the working port, 21 of 160 threats shared an id with another source. Two causes gave most of them:

- A new standing track within two spacings of a lost moving source counted as the same stay, whatever the time and the strength. A threat of 3.5 cps took the id of a patient of
  38 cps who had left 200 s before. A track that begins after the last sighting of a moving source now needs the odds of `continuation.py`.
- A faint walker's track jumped up to 130 m to a threat in its first second, because a maneuver could reach any speed, at a cost of a few nats. Odds of 12 nats against
  that changed nothing, since a source beside a detector gives more in one second. Between two tests the speed can now grow only by 3 m/s plus half.

## On fresh seeds

`gammamesh campaign compare` on 08702f7. Threats that alarm within 90 s and 25 m:

| Kind | This engine | 0.4.0 | Oracle |
|---|---|---|---|
| `beside-mover`, 240 threats | 159 | 70 | 184 |
| `working-port`, 160 threats | 118 | 110 | 134 |

On the port that is 88% of the oracle's, so **the gate of 93% is missed**. It had 5 duplicate incidents against 2. The engine's CPU time on these kinds is 1.7 to 2.4 times that of 0.4.0.

## The departure test

A slow source was taken to stand, and the scene explained its misfit by further sources. A standing track whose position or strength has shifted is now tested with a fitted path,
which must beat the standing source with any one step. That replaced the drift test on straight paths. With it, a neighbor's mover is followed from 1 cps on, and detectors that were taken for
faulty as a path passed them are released.

At first it gained nothing, had wrong incidents in 4 of 96 trials (0.4.0: none), and failed six tests. The causes were these:

| Symptom | Cause | Now |
|---|---|---|
| A source that wraps every counter moved | Wrapped counts jump at random, which fits any path | No departure is tested while most counters have a wrong dispersion. A limit of one such counter also stopped strong sources that do move. |
| A walker at the site's edge left a chain of ghosts | The path began on the wrong side of a detector, and no Gauss-Newton step crosses one. The residual became a standing source. | A path is also fitted from halfway to such a trial, without it |
| Cargo that had parked took the threat beside it, and got a new id | The threat's older rise widened the arrival of the nearest standing track | A rise from before a source parked is not that source's |
| A threat took the id of a walker who had paused | Her track was fading, and a fading track could be continued by any new one | Not by one that was seen at the same time |

The scene refuses every source within 4 spacings of a moving one. Two attempts to narrow that were undone, and the table below still has them. Refusing only a source that the
subtracted ones outshine let the residual of a path's first seconds become a source. Letting a passage count as a source that masks others made the scene alarm on a departed
stack (`working-port` 4550000, grid, composed).

`beside-mover`, 139 tuning seeds from 4550000. The oracle alarms in time on 97.

| Engine | In time | Missed | Extra ids | Shared ids | Wrong incidents | CPU, s |
|---|---|---|---|---|---|---|
| The standing scene, before its local refits | 95 | 35 | 9 | 9 | 4 | 641 |
| With the departure test, and all of the above | 95 | 35 | 7 | 8 | 2 | 556 |

So it gains no alarm. The test alone, on 143 seeds, had 97 in time against 99, with 11 extra ids against 9 and 5 wrong incidents against 4.

A target source 70 m from a walker of 20 cps, and 70 to 110 m from cargo that has just parked, alarmed in time in 23 of 28 fresh trials on one region (95% bounds: 63 to 94%).
With the movers' counts thinned out, the five others alarmed after 34 to 74 s. The working port was run on only 5 tuning seeds: 29 of 40 threats in time, against the oracle's 32. That decides nothing about the gate.

The commonest late alarm is a source beside one detector, which ties with a fault of that detector. The paths' own fit has it within 10 s. Its odds against the fault start at -4 to -6 nats, as they
should, and gain about 1 nat in 20 s beside a mover of 60 cps or more, because the mover's scatter can explain what the other detectors see. The guess that the subtraction
absorbed this evidence was wrong: the joint fit has no more of it.

## Parked cargo hid more than the walker did

In the case of a target source between parked cargo and a walking patient, 26 of 36 alarmed in time, against 34 without them. I had blamed the patient. On the same
counts with each neighbor added alone, the source's log likelihood ratio after 60 s was 65 nats without either, 62 with the patient, and 40 with both.

The path gave the parked source's excess to 15%, but the next refinement replaced that by the prior of a new source: 50%, plus the measured misfit, which held the target's own
counts. The prior from the path is now kept while the estimate stays within a quarter spacing. On 16 sites the ratio rose from 39 to 50 nats at 15%, and 47 at 25%, against 58 alone. It is
20% now, and only for sources under 40 cps: one of 16 sites with a two-lobed source of 385 cps got a ghost. A vague onset that included the time of parking also counted as that source's own arrival, and no longer does. The case then had 29 of 36.

## Paths are fitted in pairs

A joint fit's time grows with the cube of its paths, and one turn refitted all of them. Three movers took seconds of one review. Now only two within 3 spacings share a fit, the others are
subtracted, and no step is tried where the paths add under 0.1 cps. On the two busiest regions of the tuning seeds, the fits took 21 s instead of 40 s, and the engine 79 s instead of 98 s.
On 10 seeds of the port both versions had 66 of 80 threats in time. Fitting a path without a likely step every 16 s, not 8, saved no fits, and was not kept.

What is left there, of 71 s: path fits 17 s (8 Gauss-Newton steps of 3 ms for each search), the standing scene 18 s, the classifier 12 s, the smoother 6 s, and the straight paths 5 s.

## Still open

- **A standing source was taken as moving after an outage.** Two causes are fixed. [The scene](scene-fit.md) fits a vague track again before the change test. And a track that
  had been located from the halo alone, 50 m off, was set in motion when the region's own readings moved it. That now needs cited readings beside the new position.
  Seed 1 of `tests/region/test_adopted_incident.py` showed it at d71935f1. Three attempts to provoke it in one engine, on 124 sites, failed, so it has no test that is independent of the radio's timing.
- **A mover with a wrong path** leaves a residual that passes for a standing source, mostly beyond a border or beside a second mover.
- **A listed threat can be lost** among movers. One cause is fixed: its incident was merged into a neighbor's report of a truck 50 m away. In rain, its track can still
  follow a patient 100 m away (`working-port` 5050004, grid, composed).
- **A moving source that leaves abruptly** can hand its track to another within about 70 m. That second track can then stay as a standing ghost.
- **A faint mover and a target within 40 m** can share one track. The search has no move that splits a path.
- **Beside a mover that is too strong to see past**, `clear` is withheld, but no `unverified` item locates the cells.
- **Paths have a solver of their own.** The tests of standing sources see a path only as a subtracted rate with a variance.
