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
| Over 0.5 s | No step of a rerun starts. Its pages stay late, which withholds `clear`. Each fresh job begins with no backlog, so the rerun still advances. |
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

## What failed

- **Reviewing only the ends of pages once the backlog exceeds 16 s.** I expected the rerun of those seconds to find whatever was skipped. But the review of a page's end takes an untested rise of 6 s
  for a bursting counter, and the rerun inherits that. A source of 25 cps was lost (`test_a_source_that_comes_and_goes_in_a_lag_alarms_before_any_clear`). Sudden rises are therefore always reviewed
  in a region without a source. The last two rows above still had the rule everywhere. Without it at all, the maximum in region 264 was 127 s; with it beside sources, 41 s (the scene changed in between).
