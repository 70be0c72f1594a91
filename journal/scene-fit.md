# One joint fit of a region's standing sources

## Problem

The engine accepted one change at a time and gave each source a wide prior, which then absorbed the next source. Each way in which two
sources can meet had its own module: `companions`, `source_sums`, `fringe`, `attribution`, `retests`, `remnants` and `arrival_times`, 1,900
lines in all ([companions](companions.md), [fringe attribution](fringe-attribution.md); 321fb18 has them). About 12% of
interacting sources were still missed, and a patch for one case often broke another.

## Decision

`engine/scene/` fits all standing components together under one Laplace objective, and searches by births and revisions
([the scene](../docs/detection.md#the-scene)). It is a second stage. The classifier still raises a lone source's alarm, each track seeds a
component, and a reconciler adds, merges, keeps, ends and estimates tracks. `simultaneous`, which lets the
classifier find the first of several sources, stays: its removal was not measured.

## Measurements

One region of 144 detectors had ten kinds of interacting sources, with the same counts for both engines. Cells are fbafdb3 / scene. A source is
missed if no incident is within 40 m of it after 15 minutes. The scene's runs include the subtraction of moving sources, except in the first row.

| Seeds | Trials (sources) | Alarms in 90 s | Missed | Trials with a ghost | Last circle misses its source | Median error, m | CPU, ms a region-second |
|---|---|---|---|---|---|---|---|
| Tuning, first version | 119 (203) | 181 / 187 | 18 / 12 | 0 / 0 | 17 / 17 | 2.6 / 2.1 | 1.3 / 5.1 |
| Tuning, a later one | 55 (93) | 82 / 84 | 9 / 8 | 0 / 0 | 10 / 5 | 2.8 / 2.1 | 1.2 / 4.5 |
| Fresh, 4050000 to 4050009, before mixtures | 100 (157) | 135 / 143 | 21 / 10 | 1 / 1 | 13 of 136 / 9 of 147 | 3.0 / 2.2 | 1.6 / 3.9 |

On the fresh seeds the scene misses 6.4% (95% bounds: 3.1 to 11.4%), against 13.4% (8.5 to 19.7%). That does not show the target of 5.5%.
Of its 10 misses, 5 arrived in the same second as a strong source, and 3 after the removal of one from the calibration. Its circle holds 94%, but
only 14 of 20 unevenly shielded sources. CPU times are from a loaded machine. False alarms, lone sources and the working port are not in this table.

These expected failures passed: a source in a gap beside a neighbor's stronger one, one of eight arrivals, a source that weakens
beside a later strong one, a faint one 215 m from 5,000 cps, three cases of uneven shielding, a shielded source's item, a counter that steps up after
an arrival, the strength interval beyond the site's edge, a source that drives in from afar, and snapshots in rising rain.

The `interacting` campaign, at a977664 on the 83 fresh seeds that finished first from 4520000, misses 12 of 131 threats (9.2%; 4.8 to 15.5%). Seven of them arrived in the same
second as a strong source. One trial has a ghost, and the last circle holds 110 of 119 (92.4%; 86.1 to 96.5%), but 13 of 18 uneven pairs. So the targets of 5.5% and 93% are not shown.
The reference and the oracle were not run on those seeds.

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
| A split places sources one at a time at the residual peaks | Three sources in a sparse yard stayed a group's fault, or one source between them (`simultaneous` 3502043). A birth only adds to a wrong fit. | A revision also tries the best mixtures of up to three more sources on a grid (`mixtures`). All three alarm in 10 s. |
| A split whose parts all lie over a spacing from the track loses its key | That cost the right scene 7 nats. | The nearest part within 2.3 spacings keeps it. |
| The change test alone decides that a source has moved | A source left, a faint one arrived 130 m away, and the track followed it (`succession` 2000244). The scene had had both steps for 45 s. | A source that has ended in the scene, with none near it, is not located again. |
| Every move refits all components | A `working-port` seed took 315 to 485 s of CPU, 85% of it in revisions. | Components beyond 4 spacings are frozen into the window, unless they add 2% of the background there. |
| Any accepted change starts the scene | Six hours of an undeclared yard took over 8 minutes, against 2. | Obstructions, and disturbances in a yard, do not: they hide no source that the scene may add. |
| Reviews stop when the budget is used | Revisions used it up, and births and estimates then waited up to 36 s. | Revisions leave a reserve of 200 fits. |
| A rebuilt source inherits a neighbor's key | It escaped the prior of that neighbor's report. Components without a key also got the prior of any report without a track. | A reported source is never rebuilt. |
| Any region adds a masked source | One added a part of its neighbor's slowly moving source, which it saw from one side. | Beside a neighbor's source and outside the region, that neighbor decides. |
| An excess ends once its nearest detector has 450 s of readings | A region's first 450 s could not end one, and `clear` after a departure came 128 s late or not by chance. | It needs three quarters of the seconds that the history has. |
| A rise beside a track is that source's growth or move | A source that arrived 35 m from a weaker one took its id, and was listed as moving (4 of 4 sites). The scene had both after 1 s. | The scene is asked first. |
| Only a source with a track masks another | Two faint ones that the classifier had taken for a ship were found, with 13 and 4 nats, and never added. | Sources that arrive together mask each other. Their margin includes the scene without all of them. |
| Every peak from 3.8 sigmas is fitted, again every 32 s | That was 45% of a `gradual` seed at one sample, although no birth under 4.6 can pay for its prior. | Those are skipped, and an older peak waits a fifth of its age. |
| All components are revised | Shadows took 85 of 229 s in a yard. | Only those that are a rise, or lie near a source. The budget is 4 fits a second. |
| The error bars use the learned scale of the shielding | The last circle held 113 of 127 sources (`interacting`, 75 seeds from 4500000), most misses by 1 m. A dipole passes for a shift, so its scale is never learned. | They allow for a dipole of 0.1. |
| A source with 150 nats is normal | One that two detectors show has a mirror image: 17 m away and 2 to 5 nats behind in [one case](bug-location-outside-its-bounds.md). | The grid is used until the other detectors give 50 nats. |
| Tracks within 0.7 spacings merge | Two sources 22 m apart, which first seemed 30 m apart, were added and merged twice. | Two that the scene holds merge within 0.4. |
| Only standing tracks seed the scene | From a checkpoint of 0.4.0, a stay that had ended was fitted as a standing source under a shadow, and listed again under its closed id. | Stays that the scene has not seen are seeded with their end. |
| A key stays on its component | A fit dragged a parked cargo's component 70 m onto a threat, and the id followed (`beside-mover` 4550080). | After a search, it returns to the source at its track. |
| Any group that beats an unlisted track is quarantined | Three sources in a sparse yard passed for 12 counters, the largest group, whose quarantine hid them (`simultaneous` 3622004). | The largest group is never quarantined. |
| A source of any strength is added | The ring around a source in a container gave a second one of 1.0 cps (`false-clear` 2000559). | It needs half of the target strength. |
| Each fit counts as one | Forty visits in 12 minutes took over 400 s, most of it in fits of 20 components. | A fit counts once for every 8 components. With 4, a beamed hotspot ran out of fits, and got a second incident. |
| A suspicion needs an exclusion | One from the misfit of a source's first estimates lasted as long as that source, and 10 minutes more. | It ends once its evidence has lapsed, if a standing source arrived there in its seconds. |

A wrong guess: one solver with dense Jacobians would also fit paths. It was built and tested, but a path has about 130 parameters on short
bins, where information of bins x bins x slots is too slow, so [paths](moving-sources.md) are a block with its own steps. They share the flux
model and the priors, and reach this fit as a mean and a variance.

## Masked sources

On 281 tuning seeds of `interacting` from 5001000, 30 of 468 threats were missed. Each was traced, with a fit that started from the truth beside it.

After the changes below, 68ae096 ran the 720 fresh seeds from 5020000, on both ground truths. No reference or oracle ran on them.

| | Result | 95% bounds | Gate | 0.4.0, on other seeds |
|---|---|---|---|---|
| Missed, of 1,166 threats | 7.2% | 5.8 to 8.8 | 5.5: **missed** | 13.0%, and its oracle 5.2% |
| Trials with a wrong incident | 1.1% | 0.5 to 2.2 | 1.5 | 0.7% |
| The last circle holds | 94.7% | 93.2 to 96.0 | 93 to 97 | 90.4% |
| Alarm in 90 s and 25 m | 90.3% | 88.5 to 91.9 | | 87.0% |
| False `clear` | 2 | | | 0 of 1,162 |

The tuning seeds had promised 5.3%. Of the 84 misses, 39 arrive in the same second as a strong source, 14 after a removal, 10 shortly before or after a strong source, 8 among many, and 7 beside a stack.
Both false clears follow a removal of 5 to 7 cps within 15 s, at the same point. Half of the wrong incidents follow a source that moves in one step, which no path can follow.

Of the tuning seeds, twelve of the 14 misses in the same second as a strong source are not decidable. Against a scatter of 10% in the strong one's rates, and with its position and
shielding known, they have a z of 0.2 to 5.1. They are 2.6% of all threats. The other causes:

| Cause | Now |
|---|---|
| After a calibration source had left, the scene held the next one by 3 to 15 nats, and never added it. The removal was doubtful by its first counts. | A removal that leads a shadow by 15 nats is certain. |
| The check of high counters added the removed source to levels that already held it, so the scene was not trusted. | It takes the excess relative to the first bin. |
| A source that was 10 to 20 s from another's change left no peak, because that one's level had taken it. | The highest rise beside each source within 60 s is marginalized too. |
| Two sources 66 m apart were one with a lobe. The grid of the mixtures preferred three or four parts. | An uneven source is also tried as two halves. |
| A vehicle shaded a detector of a strong source, and its end passed for an arrival once the history had stored that page. | The history drops such seconds while a source stands, as it did in rain. |
| After 10 minutes the raw counts expire and the history had merged the bin of the arrival. A source was then merged away, or moved to a bin's edge, which left ghosts. | Bins with a source's step merge last, the bin that holds a step is discounted, and a source that cannot be dated keeps its key and its time. |
| A review's single step overshot, so each later review repeated it. Scenes stayed up to 10 nats from their optimum. | A step that loses is followed by a shorter one. |
| After a calibration source moved by 50 m, the change test saw a move of the new track. | The scene refutes a change that gains under 10 nats, in dry weather. In rain that kept a removed source in alarm for 2.5 hours (`removal` 2000123). |
| The grid of a faint source's posterior left out its shielding, so a mirror image was excluded too soon. | The dipole counts as scatter. |
| The skew of a scatter of 0.3 passed for two sources of 3.5 cps in the fringes of four hotspots. | In an uneven source's second, the margin grows by 25 nats for each unit of scatter above 0.09. No small site reproduced it in 210 seeds, so no test holds it. |
| Three sources grew for two hours. The scene followed them, but their first estimates were final. | A strength above the old bounds is adopted at any age. |

What failed:

- A flicker of 0.002 s in place of 0.01, since vehicles are dropped now. It found one more source, and gave two more ghosts and an exchange of ids. A shadow at an arrival has no flank to be found by.
- Dropping shadows from every bin that the scene splits. A removal and an arrival 17 s later are a dip too. Only the slots at which the history has dropped seconds are treated so.
- A flat margin of 1.5 nats. Ghosts were added with 0 to 3.7 nats, but so were real sources, and two of those were lost. The margin now grows over the first minute.
- Lowering the cost of a group to the classifier's. One of eight real sources then stayed a group.
- Trusting every removal. A ramp only approximates a slow one, and two sources of 16 cps made up the difference. No source is added there, or in a beam's wedge.

## Rain and shared faults

The scene did not take over the rivals of a lone source. It has a veto on [ends in rain](source-absence.md#the-scene-as-a-second-opinion), and marks the alarms that a fault fits better.
As the only test of an end it was the weaker one, and a fuller statistic for groups [gained nothing](counter-groups.md#a-better-statistic-or-other-odds). So `rivals`, `groups`, `dry_comparison`
and `absence` stay. Replacing the classifier's alarm test was not attempted.

## Open

* A track that was fitted to several sources passes its id to one of them, and the nearest may be found later under another. In `simultaneous` 3622004 that counts as
  a second id. The earlier engine moved the id in the same way, and passed only because it never listed that source. Merging the id into a new one changed nothing.
* Stacks and removals are still labelled once, outside the scene. Where the scene ran, it resolved a source that grew under a stack as a ramp and a shadow, by 30 nats.
  But it rests among obstructions, and loses a shadow once the verified time has passed its arrival.
* A detector's scatter is normal in the fit and skewed in truth. A lognormal term would allow lower thresholds beside uneven sources.
* [The CPU time](scene-cpu.md) is still above that of 0.4.0.
* What is left of a weakened source can be quarantined as a fault 10 s later, and the scene then lacks its best detector (`interacting` 5020185 and 5020205).
* The scene does not run for a rise that the classifier leaves undecided, as when a faint calibration source moves by a spacing (`interacting` 5001036).
  Both open cases of [gradual growth](bug-gradual-mixtures.md) are of that kind, and where it runs, it fits such growth well. Starting it on a lasting suspicion was not tried.
* A source from before the verified time is background, so the scene only reports its rises.
* A faint source after the removal of one from the calibration is added only if that removal is certain.

## The release against 0.4.0

The kinds that had never been compared ran on both engines, on seeds from 5570000. [The figures](../docs/detection-figures.md#the-scorecard) show no significant difference, but the samples are small:
a `false-clear` seed took 47 CPU-s for 2.6 sources, so its gate of 10,000 sources would take 50 core-hours. For each reading, the engine took 1.1 to 1.7 times the CPU time of 0.4.0 in these kinds.

* A wrong suspicion: `harbor`'s dry p95 was 212 s, against 153 s in the figures of 0.4.0. But the seed draws the harbor. On 500 of the same trials, both engines have a p95 of 271 s and 8 misses.
  The delay is equal in 388 of them, longer in 71 and shorter in 41, and 399 alarm within 90 s against 402.
* On the IRSS outdoor runs 1 and 3, the alarm comes 14 and 12 s later than in the third release of 0.1.0. The cause was not traced, and 0.4.0 was not run on them.
* Every worker of the reference died at first, because the harness imported two modules that had moved. No test had imported the harness on a release. Now one does.
