# The working-port comparison and its oracle

## Problem

The scorecard measured lone sources and a few pairs. On a port, threats stand among cargo, patients and stacks, and single seeds
decided each change to the engine there. Two things were missing: a way to say which incident belongs to which source when several
are within 60 m, and a limit to compare with. The existing oracle knows every other rate exactly, which no engine can.

## Matching

| Option | Result |
|---|---|
| The scorecard's rule: each incident takes the nearest path so far | Rejected. A patient's incident that passes a threat counts as its alarm |
| One to one by distance at the current second | Rejected on paper. A moving source's estimate is published every few seconds and lags, so it would count as a ghost between updates |
| One to one, by distance to the last 60 s of the path at the time of publication, plus 10 m for each factor e of strength | Chosen |

An assignment of maximum size gave a patient's duplicate to any unfound threat within 60 m. So beyond 40 m an estimate can have only its nearest source.
The first run showed why shared ids need their own row: of 21 threats that 0.4.0 listed beside a mover, 11 had the mover's id.

The other harnesses had radii of 45, 60 to 250, 75 (three copies) and 100 m. All now use 1.5 times the radius, at least 60 m, with a cap of 75 m.
The campaigns keep their cap of 250 m, and the hotspot suite its 45 m. No limit grew.

## The oracle

| Option | Result |
|---|---|
| Subtract the neighbors' true rates | Rejected: in the motion prototype it alarms in time on 27 of 30 beside a 60 cps patient at 40 m, where a joint fit gets 7 |
| A nonlinear fit that starts from the truth | Not built. It is the engine's own method, so it would share its mistakes and its cost |
| A linear model around nominal neighbors | Rejected on paper. A beam of 10 times is outside any linear prior, and what is left of it would count as a detection |
| A linear model around the truth, shifted by one draw from the prior | Chosen. The residual then has exactly the covariance that the test assumes, so its threshold holds whatever the neighbors are |

Without the draw, the mean of the statistic is the same but its variance is too small. It costs 0.1 to 0.2 s for a threat on one region, and 0.6 s on the port.

Wrong guesses:

* A stack's depth first had a prior of 100%, and 30% at each detector. That allows a stack that adds counts, and the oracle found 2 of 6 sources in containers
  where the engine found 6. Depths are 10 to 40%, so the priors are now 35% and 20%.
* Scatter first had a prior of 12% plus the event's own, and a beam was spread over all bearings, even in the ground truth that has neither.
  The oracle found 1 of 10 threats that arrive with a strong source, and 0.4.0 found 5. It now knows each neighbor's true spread.
* The position was first the posterior mean over the ladder of strengths. For a strong source the nearest rung is off by up to a factor of 2, which the fit
  repairs by moving the source: 1 of 8 was never within 25 m. Each cell now has its best strength.

## Size

The first scenario lasted 2,000 s with 6 threats, and took 0.4.0 37 and 147 CPU-s on two seeds: 6 to 24 s a threat. With 1,200 s and 8 threats the mean is 49 s, or 6 s a
threat. A threat beside one mover costs 1.6 s, so `beside-mover` is the kind to tune on, and `working-port` the one to confirm on.

## Checking the oracle

On 400 lone target sources (`lone`, every fourth seed from 4230000), with the same counts for all:

| Observer | Within 90 s | Median (s) | Mean, capped at 200 s |
|---|---|---|---|
| The corroborated oracle of `evaluate`, which has Poisson likelihoods and the true background | 98.25% | 25 | 29.6 |
| This oracle, told the background | 98.0% | 26 | 31.5 |
| This oracle | 98.0% | 28 | 31.7 |

So its approximations cost 2 s, of which its bins explain about 0.5 s, and learning the levels costs almost nothing.

In rain 0.4.0 alarms within 90 s as often as this oracle (74% against 73% of 288). That is no proof that nothing can be gained: the engine lowers its corroboration
by 1.3 nats in rising rain, and its measured false-alarm rate is above the oracle's budget. What it does show is where the larger gap lies: 15 minutes on,
0.4.0 does not list 20% of those sources, and the oracle has not found 11%.

## A known leniency

An alarm counts in time even if it is brief. When a neighbor of 4 cps comes within 40 m of a threat, one track jumps between them and ends with the neighbor. That was up to 4 of
the 78 timely alarms in 120 `beside-mover` trials. Such a threat also counts as missed, so the two rows must be read together.

## Where the engine lost against the oracle

On 20 tuning seeds from 5050000, the engine with the scene alarmed in time on 117 of 160 threats, and the oracle on 128 (91%). Every test near each of the 15 threats that only the
oracle had in time was logged, and its region was replayed. I had expected moving sources to be the main cause. They were the main cause of one.

| Losses | Cause | Change |
|---|---|---|
| 3 | The threat passed the alarm test. The scene then preferred a faulty detector, by 1 to 8 nats of its prior, and quarantined it before the alarm was published. Any other listed source in the region enabled that. | It needs another source that changed within a minute, and adds a tenth of the track's signal. |
| 2 | The threat doubled its nearest detector. A contrast bounds the influence of such a detector, so an onset 20 s too early, which dilutes the step, had the highest statistic. It diluted the corroboration too. | Onsets more than 75 below the highest squared z are not tested. The delays fell from 93 to 67 s, and from 109 to 68 s. |
| 2 | Two detectors alone showed it. Without scatter it fitted them worse than two faults did, and one was refuted within 2 s. | Shielding is allowed for once two detectors have a z of 5. With a z of 3, one more of 40 groups of five alarmed. |
| 4 | It had to beat a departing stack. In one of them, ten shaded detectors had counted as ten sites, which made the region a yard. | [Yards](yards.md) |
| 1 | A patient and a truck within 50 m | None |
| 3 | Counting noise: an alarm at 96 s against the oracle's 86 s, or a first position 37 m off | None |

With those changes, on 24 seeds from 5050020, most of which had not been looked at: 156 of 192, and the oracle 156.

**Two faults as a rival.** The oracle's corroboration is against one faulty detector, and the engine's also against two, at odds of 4.4 nats. Raising those odds by 4.5 nats
between 30 and 250 s of age gave 137 of 160 lone sources in time, against 136 (`dry`, seeds from 5051000). But 41 of 100 adjacent pairs of
counters that step up then alarmed, against 10, and groups of five broke their limit. It is in `experiments/two_faults_deadline.patch`.

On fresh seeds the ratio is 96.7% ([figures](../docs/detection-figures.md#threats-among-other-sources)). What is left: faint threats are in time in 37 of 75 trials against the oracle's 48,
and twice as many threats are missed for good. Those that were traced had evidence that levelled off below the threshold, mostly in rain. Wrong incidents had nearly doubled since 0.4.0.

## Wrong incidents

The 64 seeds from 5060000 had 48 wrong incidents in 85 region-hours. 25 of the 36 seeds that had any were run again with every track logged, which gave 40 cases. I had expected paths that fit badly to cause nearly all of them.

| Cases | Cause | Change |
|---|---|---|
| 10 | A faint moving source turned, and its path went on. A path beside no source predicts no counts, so it lasted 48 s, and its incident 20 s more, while a new track had the source. | It ends after 8 s without support once a successor exists. Its incident waits only for the merge. A course is published only if the counts favor it. |
| 5 | A slow source was still taken to stand, and its motion passed for a second source. The path was then fitted around that one, which kept it for minutes. | A weaker track that was found beside a path before that path was known merges into it. |
| 6 | The scene added a rise that the classifier had refused, or that the counts did not show. It may add only masked sources, but on a port some source has changed within 60 s of any onset, at any distance. | Sources that arrive over 120 s later mask nothing. A coincidence alone needs 6.9 nats in the plain counts. |
| 8 | A stack of the calibration left, and the classifier alarmed | None: that is the alarm test, which 0.4.0 shares |
| 5 | The residual of a strong source's wrong path stood as a source, after the path was known | None |
| 6 | An incident outlasted its source, in rain or on a stack's drift, was misplaced, or was matched with another source's trail | None |

What failed, and wrong guesses:

* Ending the tracks that the scene declines. Most residuals are declined within 25 s, but so were two listed threats of one seed, for as long as they stood.
* Requiring the plain counts to show every source of the scene. Those beside a strong source have -0.6 to 2.7 nats against them, and two faint ones that the classifier had taken for a ship have only 3 in favor. Both are exempt.
* A shorter window of coincidence alone. The ghosts came a minute later, because the scene aligns the onset of a slow drift with any other change.
* Not tried: refitting a path without the standing source that was found beside it. That is the test which the fifth row needs.

On 44 fresh seeds from 5510000, 9ae4eaa has 21 wrong incidents in 58.7 region-hours: 0.36 an hour (95% bounds: 0.22 to 0.55), against 0.56 before and 0.30 for 0.4.0, each on other seeds. **So 0.4.0's level is not shown.**
They are 8 duplicates, 6 stale, 4 misplaced and 3 ghosts. On the 43 seeds that the oracle finished, 284 of 344 threats alarm in time against its 291. The run was stopped for lack of CPU, short of the gate's 1,000 threats.
The four that were traced were standing tracks beside a moving source, or left behind by one. `tests/known_issues/test_open_working_port.py` has such a case, which passes since [the scene's search changed](scene-search-cpu.md), for a reason that was not traced.
