# One joint fit of a region's standing sources (not merged)

The design below is `experiments/scene_takeover.patch` (`git apply`). It is not in the product, because [some tests fail](#what-blocks-the-merge) with it.
Of `engine/scene/`, the product uses `detectors`, `priors` and the paths. `components`, `fit`, `kernels`, `signatures`, `terms`, `time_axis`,
`timing_priors` and `window` are tested, but nothing calls them yet. The patch uses them, and deletes `terms`.

## Problem

The engine accepted one change at a time and gave each source a wide prior, which then absorbed the next source. Each way in which two
sources can meet had its own module: `companions`, `source_sums`, `fringe`, `attribution`, `retests`, `remnants` and `arrival_times`, 1,900
lines in all ([companions](companions.md), [fringe attribution](fringe-attribution.md)). About 12% of
interacting sources were still missed, and a patch for one case often broke another.

## Decision

`engine/scene/` fits all standing components together under one Laplace objective, and searches by births and revisions
(the patch describes it in `docs/detection.md`). It is a second stage. The classifier still raises a lone source's alarm, each track seeds a
component, and a reconciler adds, merges, keeps, ends and estimates tracks. The patch deletes those seven modules. `simultaneous`, which lets the
classifier find the first of several sources, stays: its removal was not measured.

## Measurements

One region of 144 detectors had ten kinds of interacting sources, with the same counts for both engines. Cells are fbafdb3 / scene. A source is
missed if no incident is within 40 m of it after 15 minutes. The scene's runs include the subtraction of moving sources, except in the first row.

| Seeds | Trials (sources) | Alarms in 90 s | Missed | Trials with a ghost | Last circle misses its source | Median error, m | CPU, ms a region-second |
|---|---|---|---|---|---|---|---|
| Tuning, first version | 119 (203) | 181 / 187 | 18 / 12 | 0 / 0 | 17 / 17 | 2.6 / 2.1 | 1.3 / 5.1 |
| Tuning, a later one | 55 (93) | 82 / 84 | 9 / 8 | 0 / 0 | 10 / 5 | 2.8 / 2.1 | 1.2 / 4.5 |
| Fresh, 4050000 to 4050009, the patch | 100 (157) | 135 / 143 | 21 / 10 | 1 / 1 | 13 of 136 / 9 of 147 | 3.0 / 2.2 | 1.6 / 3.9 |

On the fresh seeds the scene misses 6.4% (95% bounds: 3.1 to 11.4%), against 13.4% (8.5 to 19.7%). That does not show the target of 5.5%.
Of its 10 misses, 5 arrived in the same second as a strong source, and 3 after the removal of one from the calibration. Its circle holds 94%, but
only 14 of 20 unevenly shielded sources. CPU times are from a loaded machine. False alarms, lone sources and the working port were not measured with it.

With the patch, these expected failures pass: a source in a gap beside a neighbor's stronger one, one of eight arrivals, a source that weakens
beside a later strong one, a faint one 215 m from 5,000 cps, three cases of uneven shielding, a shielded source's item, a counter that steps up after
an arrival, the strength interval beyond the site's edge, a source that drives in from afar, and snapshots in rising rain.

## What blocks the merge

| Tests | State with the patch |
|---|---|
| `known_issues/test_campaign_seeds.py` | Of 15 seeds that must pass, 3 fail: `simultaneous` 3310019 and 3502043 (a plain source is not in alarm), and `succession` 2000244 (an incident is taken over). They are not traced, and were not run without the patch. About 30 others were not run. |
| `engine`, and the rest of `known_issues` | The last run was stopped after 1,117 of 1,518 cases. Its one failure has been fixed since, and three small changes were made after its start. |
| `engine/test_random_input.py`, `evaluation`, `region`, `desk`, `live` | Run only in part, or not at all. |

The engine's tests take about twice the CPU time with it. One black-box assertion changes: `test_target_within_the_scatter_is_located_and_never_clear`
required a `suspect_m` at any time, which an alarm on the distant source now precedes. It requires a suspect, item or source there within 180 s.

## What was tried

The counts below are failures among about 1,400 engine cases, or single seeds that showed the cause. Each change was not measured alone
on a campaign.

| First version | What happened | Now |
|---|---|---|
| The scene adds any source that beats its rivals | Stacks that left alarmed: a deep, wide one, one from before the verified time, one beside a removed source. The scene knows fewer shapes than the classifier. | It adds only sources that others mask. A shadow has a free sharpness, and a level below its open ground raises the odds of a departure. |
| A coincident source costs the alarm threshold less 11 nats | On a site of one region that was 4.5 nats, and clean counts had three suspects. | It costs 9.8 nats on any site. |
| The change test ends a track, and the scene adds it again | Beside a removed calibration source they alternated 12 times a second, without end. | The scene is asked before an end, and reviews have a budget of 8 fits a second. |
| Presence is the absence of a drop at one time | A source that left as a first shower rose stayed cited for 20 minutes. | It is the least evidence against an end at any earlier time. |
| Six harmonics describe shielding | A beam 14 degrees wide became a second incident on 2 of 3 seeds. | A beam is a kind of component. |
| Births lie near their peak, and move 15 m a step | A source 700 m outside was fitted as three sources at the edge. | Distant positions are proposed too, and steps grow with the distance. |
| A neighbor's source has a flat prior | It shrank to 3.5 cps while a ghost kept its counts. | Its report is its prior. |
| Any source that wins is added | One detector's step of 400 cps in a hotspot's core became a source with a radius of 1 km. | It must be located to 1.5 spacings. |
| Peaks use each template's own information | A faint source 78 m from a stronger one left no peak, because that one's fit had taken it. | At a source's onset, the fit's parameters are marginalized. |
| Laplace error bars for all sources | A faint source beside a detector has a ring-shaped posterior, and first estimates were 27 m off. | Under 150 nats the posterior is summed on a grid. |
| A track merges into whatever explains it | A rise of an accepted source merged into the accepted incident, which silenced it. | An accepted source that has changed explains no track. |
| A fault near an arrival costs more as it ages | Faults moved their onset out of that minute, and 3 group steps alarmed. | It costs 5 nats more only where the source's fringe masks its neighbors. |
| A change is retimed to any edge | Once its raw counts had expired, a 130 cps arrival moved 3 s to an edge, and the misfit ended the weakened source. | A time within a bin stays. |
| The scene uses high counters | Wrapped counts gave rings of sources, and 200 s of CPU for one region. | It acts only on counters that are Poisson and fit. |

A wrong guess: one solver with dense Jacobians would also fit paths. It was built and tested, but a path has about 130 parameters on short
bins, where information of bins x bins x slots is too slow, so [paths](moving-sources.md) are a block with its own steps. They share the flux
model and the priors, and reach this fit as a mean and a variance.

## Open

* A detector's scatter is normal in the fit and skewed in truth. A lognormal term would allow lower thresholds beside uneven sources.
* Revisions take 85% of the scene's time, and refit distant components that cannot matter.
* A source from before the verified time is background, so the scene only reports its rises.
* A faint source after the removal of one from the calibration is added only if that removal is certain.
