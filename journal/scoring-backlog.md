# A scoring lag that never ended

## Problem

At full size on an eighth of a core ([the table](time-table.md)), 18 of 500 regions read `scoring_lag` after 3 minutes and 117 after 10. Some never decided again, their log stopped after 120 s,
and 34 of 200 threats were missed. No smaller run had shown it, because `slow_region.py` has no moving sources. The profile of the 24 busiest nodes had 88% of its samples in the engine:

- 56% were reruns of the past, most of them inside `catch_up`. A lag marks its seconds as late, and their rerun caused the next lag. Its credit grew with log time, and counted fits at 5 ms each.
- In the worst regions, one review of a page's end took 3 to 4 CPU-s, which is 30 s at that share. Nearly all of it was the joint fit of several paths.
- Those fits had stretches of 30 to 100 ms without a pause point, and the node rests for twice the excess of a slice. So a lagging leader used only 62 to 75% of its share.

## Design

Every budget of the engine counted fits against log time, so none knew that the node was slow. The job queue now tells the engine its *backlog*: for how long it has had work without a break.
That is 0 in `replay` and in the campaigns, so their results do not change, and it is virtual time in the simulation.

| Backlog | Effect |
|---|---|
| Over 0.5 s | A rerun [is suspended](#suspending-a-rerun). Its pages stay late, which withholds `clear`. Each fresh job begins with no backlog, so the rerun still advances. |
| Over 4 s | The paths get one fit of two steps, without trials. A follower reviews only sudden rises and the ends of pages. |
| Over 16 s, beside a source | Only the ends of pages are reviewed. The screen triggers all the time there, so the six reviews of a page were spent on the known sources anyway. Those seconds are rerun later. |
| Over 16 s | The scene is not searched. After 4 s it already gets one peak and one revision, every 32 s. |

## Measurements

`python -m benchmarks.slow_scoring --seed 5350100 242 318`, one run each. Region 318 was the worst of the 500. The cells have the p95 and the maximum of the evidence's age, in seconds.

| Change, cumulative | Region 242 | Region 318 |
|---|---|---|
| None | 124; 156 | not run; 329 s of readings were unlogged in the live run |
| Reruns only in spare time, and only the ends of pages after 16 s | 69; 101 | 207; 235 |
| Short path fits, and a pause point in each | 11; 21 | 46; 62 |

A second run at full size (seed 5350200) had about 20 lagging regions at a time, where the first had 117. Its worst regions had a hotspot, and their leaders used only half of their share, because single
fits of a large scene outlasted a slice. The maximum age on that seed, in one run each unless a range is given:

| Change, cumulative | Region 351 | Region 443 |
|---|---|---|
| All of the above | 138 | not run |
| The scene's shorter search after 4 s, and pause points within a large fit | 67 to 247 | 64 |
| No search of the scene after 16 s | 24 | 16 |

The results vary between runs, because the backlog depends on the CPU time.

## Suspending a rerun

At first a backlog only kept a rerun's next review from starting. One review with a search of the scene takes several seconds on an eighth of a core, and the present waited for it.
After a power cut, reruns were 19% of a slow leader's samples, and its own searches 33%. A rerun has an engine of its own, so its review now runs in a nested greenlet (`BackgroundCall`).
That stops at the first pause point after 0.5 s of backlog, or 2 s in a follower, and continues in the next job. It no longer shortens its searches, since it blocks nothing.

`slow_region.py --speed 2 --cut-s 60 --after-s 240` on an idle EPYC VM, seeds 5600300 to 5600302, six clusters at once. The change was not measured apart from
[the cheaper scene and start](engine-cpu.md#a-second-pass-with-the-scene) and two further pause points.

| | 12.5%, 4041f5f | 12.5%, 9523cb6 | 8%, 4041f5f | 8%, 9523cb6 |
|---|---|---|---|---|
| Restart to fresh evidence, s | 62, 83, 102 | 50, 59, 62 | 94, 108, 126 | 85, 87, 150 |
| Later time with fresh evidence, % | 63, 40, 31 | 84, 70, 54 | 25, 20, 12 | 57, 64, 20 |
| Median delay of nine alarms, s | 21 | 17 | 28 | 20 |
| Seconds that the log lacked after about 210 s | 41, 49, 52 | 8, 36, 30 | 74, 80, 83 | 25, 62, 80 |
| Turn at p99.9, ms | 67, 53, 53 | 30, 24, 24 | 65, 47, 54 | 28, 24, 24 |
| Elections | 1, 1, 1 | 1, 1, 1 | 1, 2, 1 | 1, 1, 1 |

One run at 8% became worse, and I did not trace it. A leader alone, on a virtual clock and without a start-up, was fresh for 94 and 98% of the time, from 77 and 83%. So that model is too kind:
it has no commit delay, no checkpoints and no reports of neighbors.

The backfill is limited by the radio first. In the simulation, the same kind of region drains 0.9 s of readings a second after a cut of 100 s, with no CPU charged or with 11% of a core (one run each). The live runs drained about 0.5.

**What stands in the way.** The leader's own search cannot be suspended, because it changes the tracks. It looks at the backlog only between two revisions, and one revision took up to 4.6 s at 11% of a core
and 8.3 s at 6.5%. With the 4 s before it and 3 s of transport, the evidence passes 10 s. `known_issues/test_open_slow_node.py` holds this open: its evidence reaches 21 s, and 7 s with a whole core.
Abandoning a revision at 4 s was not built. A hidden source needs a complete one before it may alarm, so a slow node would never find it. Searching a copy of the scene in the background would work,
but its result would have to be reconciled with the tracks of some seconds later. A start is the other cost: 3.0 CPU-s on a loaded Xeon before the changes, which is 24 s at 12.5%.

## What failed

- **Reviewing only the ends of pages once the backlog exceeds 16 s.** I expected the rerun of those seconds to find whatever was skipped. But the review of a page's end takes an untested rise of 6 s
  for a bursting counter, and the rerun inherits that. A source of 25 cps was lost (`test_a_source_that_comes_and_goes_in_a_lag_alarms_before_any_clear`). Sudden rises are therefore always reviewed
  in a region without a source. The last two rows above still had the rule everywhere. Without it at all, the maximum in region 264 was 127 s; with it beside sources, 41 s (the scene changed in between).
