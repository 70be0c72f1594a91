# Fewer fits of the scene

## Problem

After [its kernels were tuned](scene-cpu.md), the scene was still 57% of a `working-port` night, and paths 11%. That is from py-spy on the tuning seeds 6830000 to 6830003, on both layouts and two of
them in rain. A night had 490 to 690 searches, about 340 revisions and 13,000 to 16,500 fits. The target was a quarter of the night's CPU time at 8e54bb63. **It is missed by far**: see the last section.

| Share of the night | Where |
|---|---|
| 30% | Revisions, at 27 fits each |
| 7% | The fit of the whole scene that starts a search |
| 9% | Peaks, and the births at them |
| 6% | The grids of the estimates |
| 2.5% | Building the window |

The inputs of 1,485 searches of three nights and of 1,397 of `interacting` were recorded, so that variants could be compared on the same windows. Of 516 repeated revisions of tracked sources, 3 changed
the kinds or changes in the scene. Of 128 repeated revisions of visits that had ended, 4 did.

## The limit

A night has about 500 searches at today's promptness, and about 150 components that appear, gain a track or lose one. One fit for each search, and for each of those components three steps and two
for each of three rivals, are 1,850 fits. At the interpreter's 0.5 ms for a fit, that is about 1 s. Seed 6830001 now makes 5,766 fits in about 20 s, with their windows, peaks and proposals.

## Changes

Gains are on the recorded searches or on one run of a night. CPU times from the loaded machine differ by up to a half between runs, so only interleaved ones are given.

| Change | Gain | Effect |
|---|---|---|
| A revision is a branch and bound: a rival is pursued only while it can still win or lower the margin. A fit stops within 0.5 nats of its optimum, which its score includes, or once it cannot reach its floor. A tracked source that no rival comes near is only tried as a mixture until a neighbor changes. Rivals' gates allow for their shapes. Not measured apart. | Fits of three nights: 9,401, 12,694 and 13,021 to 5,237, 6,159 and 5,186. `interacting`: 10,357 to 3,465. | Of 1,485 results, 14 were over 3 nats worse and 7 better. |
| Masked rises and a faint source's grid are renewed by that source's own age, and not by the newest one's. | Grids of night 6830001: 1,542 to 892. The peaks were not timed apart. | An estimate can be a quarter of its source's age old, unless its mode has moved. |
| A mode of the rain field has a step only where the counts resolve it. | The field's parameters: 117 to 63. CPU of a wet night's searches: 0.84. | None in 165 searches |
| A start that wins by 3 nats without births ends its revision. | CPU 0.94 | 1 of 165 worse |
| A revision skips peaks under 4.6 sigmas, as a review does. | CPU 0.97 | None in 165 |
| A new source takes its first steps among its neighbors alone. | Not measured apart | |

Together, the wet night 6830001 makes 5,766 fits and not 14,563, and the scene's share of its profile has fallen from 64% to 40%. If the rest costs the same, that night takes **0.6 of the time**.
That is one seed, and it was used for tuning.

The only alternating runs are of bbd03b66, which also had the 8 s between reviews that were then withdrawn. On an idle AMD EPYC, the first 900 s of the 12 fresh seeds from 6836000 ran three times each
(`benchmarks/engine_cpu.py working-port --duration-s 900`, every third seed on `harbor`). Its parent's engine, d646a293, took 402.9, 385.9 and 436.6 s, and bbd03b66 took 342.8, 355.7 and 315.5 s: **0.85 of the time**.
The medians of single seeds range from 0.77 to 1.01. The last 300 s, which have the most standing sources, were left out to keep the runs short. The final version does more work, and was not timed in that way.

## Rates

Cells are 52a4625e / the same with these changes alone, on the same fresh seeds from 6835000, in all four strata. No difference is significant. The port itself ran on one seed, which shows nothing.

| Kind and version | Threats | In 90 s and 25 m | Missed | Shared ids | Last circle holds | Trials with a wrong incident |
|---|---|---|---|---|---|---|
| `beside-mover`, final | 240 | 159 / 159 | 60 / 60 | 11 / 12 | 169 of 180 / 170 of 180 | 0 / 1 of 240 |
| `beside-mover`, bbd03b66 | 240 | 159 / 159 | 60 / 63 | 11 / 11 | 169 of 180 / 166 of 177 | 0 / 2 of 240 |
| `interacting`, final | 41 | 38 / 38 | 4 / 2 | 0 / 0 | 34 of 37 / 38 of 39 | 0 / 0 of 23 |
| `interacting`, bbd03b66 | 526 | 476 / 474 | 40 / 38 | 7 / 7 | 462 of 486 / 458 of 488 | 0 / 0 of 320 |
| `null`, bbd03b66 | | | | | | 3 / 3 of 80 |
| `working-port`, final | 8 | 6 / 6 | 0 / 0 | 0 / 1 | 7 of 8 / 8 of 8 | 0 / 0 of 1 |

The `beside-mover` seeds helped to decide on that withdrawal, so they are not fresh for the final version. False alarms over weeks, and false clears in the `false-clear` campaign, were not measured.

## What failed, and wrong guesses

- I expected the time to fall with the number of fits. Those fell 2.5 times, but the ones that remain are the large ones: the whole scene, with its peaks.
- Reviews 8 s apart while no rise is open, since no younger source can be added (bbd03b66, withdrawn in 05fe026c). The searches of three nights fell from 711, 493 and 586 to 474, 343 and 376. But the scene's
  due time also wakes the rest of the engine, so a new source was tested less often for motion. Three more threats beside movers were missed, and four seeded tests failed. An exception for a track's first 8 s repaired three of those.
- A rerun is paced by its fits. With fewer of them it ended before the live engine had alarmed, which then added a second track 3 m from the adopted one (`test_border_restart.py`). Each search now counts six more fits for
  its fixed cost, which restores the order. **That second track is not fixed:** any rerun that ends so soon can cause it.
- A change kept its time unless another gained 0.3 nats. That lost a marginal source of `weather-delay` 2000405, which alarms after 51 s without it, so it was withdrawn. Its CPU gain was never measured apart.
- A flat allowance of 15 nats for a retiming cut off sources that grow for hours, whose first step gains hundreds. The allowance now includes the expected gain.
- Births from a start whose fit had been abandoned overstated a margin by over 20 nats: the neighbors had been distorted to stand in for the removed component. Such births now begin from the unfitted start.
- With fewer steps, a hotspot's scatter stayed at 0.18 where 0.21 is its optimum, and a peak in it became a suspect. An uneven source's scatter now converges to 1.5%.
- A source that had paused was held as one with a level of 2% in between, with a ghost beside it, where the old search had escaped by chance. A revision now tries it as two.
- Merging the field's steps up to a chi-square of 4 gave 0.81, but changed 2 of 165 results. Refitting within 2.8 spacings and not 4 gave 0.96, and was left out.
- A cheap probe in place of a review was not built. Only a quarter of the reviews have no peak, and a probe needs the window and the field, which are half of a review.

## Open

The margin of an ended source is about 0 whenever a birth repeats its end. So the scene ends a track only where that birth fails, which it does for strong sources. Fixing that would let the scene end more
tracks, and it is the weaker test of an end in rain. The starts of such a source are therefore fitted in full, as before.

## What stands in the way

Without any scene, a night would still cost 43% of what it did: paths, the classifier, the change test and the smoother. In the first 900 s of 6836001, at bbd03b66, the scene is 30%, moving sources 28%, the classifier 14%
and the change test 11%. Within the scene no line has over 4% of a night. Half of it is revisions, and most of those follow a track that appears or ends, which slow movers and neighbors' reports cause 60 to 90 times a night.
The window is still rebuilt for each search, and the paths are unchanged. A further factor of 2 needs fits on the slots near a move alone, or a search that is compiled as a whole.

## Whole nights beside 0.5.0

**The target of 0.25 is missed by far: the ratio is 0.93.** `benchmarks/engine_cpu.py working-port` ran the fresh seeds 6895000 to 6895015 side by side on an idle EPYC machine, in three alternating runs. These are CPU seconds of all 16 nights.

| | With sources | Without |
|---|---|---|
| 8e54bb63 | 1,260, 1,102, 1,125 | 32, 27, 27 |
| b2209d20 | 1,167, 1,045, 1,037 | 29, 28, 30 |

The pairs give 0.93, 0.95 and 0.92, and the ranges overlap. Single nights give 0.73 to 1.09. So the 0.6 that one tuning night suggested does not hold. The comparison includes the cost of the fixes for walls, quarantine and ids,
which was 0 to 12%, and I did not profile what else takes the gain. The retiming's shortcut was withdrawn after it. These nights have no late readings, so they do not show the [saving of a live leader](busy-leaders.md).
