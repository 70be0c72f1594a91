# The engine's work on a busy live node

## Problem

At full size, the busiest leaders used 89% of their eighth of a core, against a target of 50%. In the storm, even the median leader's engine used 40%.
Tuning kernels had [run out](engine-cpu.md), so the aim was to remove whole tests and fits.

## Where the time went

Two kinds of input were recorded, and replayed on single leaders.

- **Live inputs.** Every call of the leaders' engines in 400 s of the simulation: 900 detectors with a port's traffic, seed 6840001, dry at 2% loss and in a storm at 10%. Of the readings, 2 to 12% were late.
  At 2% loss most of them came from the first seconds, before a leader was elected.
- **Busy regions.** The counts of the regions that were slowest at full size (seed 5750400), all on time, as in `benchmarks/slow_scoring.py`.

| Input | Largest parts |
|---|---|
| The live simulation, all replicas | Reruns were two thirds of the engine's time at both losses. A leader started 19 to 38 of them in 400 s. Without any test of late readings, it needed a fifth to a tenth of the time. |
| Busy regions | The fits of paths 30%, the scene 25%, the tests of peaks 20%, and the tests of standing sources 7% |
| Rain alone, on time | 2 and 6 CPU-s in 660 s on two regions. So the storm's cost was its late readings, and not the rain. |

## A rerun needs evidence from its own late readings

Any late reading started a rerun if its page had an unexplained peak or an ill-timed step, anywhere in the region. A busy region always has one.
The store now flags the late readings that no rerun has been given, and these *untested* readings must matter:

| What the page has | It is rerun if the untested readings |
|---|---|
| A peak of 3 nats or more | Add 3 nats to it, or half of its statistic. A second fit without them measures that. The per-slot gains near the peak must first sum to 1.5 nats, which spares most classifications. |
| A peak above the alarm threshold | Add those 1.5 nats near it. The neighbors' few nats decide between a source and a faulty counter. |
| An ill-timed step, a past source, or a possible pause | Hold over a quarter of the information on it |

The flags accumulate until a rerun has had those readings, so many small deliveries count as one. They are not stored: after a restart, and for the seconds of a scoring lag, the whole page is untested.
A backfill of an outage is wholly untested too, so it is scored as before.

The cost in detection was measured on 240 brief or passing sources near the threshold (seeds from 6841000). The nearest detector, 40% of the others, 15% of all detectors or a random quarter of the readings came late.
210 alarmed, the same ones as before the change. Of the first 199, 172 alarmed, against 171 with all readings on time and 132 without the late ones. One of these trials led to the second row.

## A peak waits for its own retest

A moving source needs a review every 2 s, and each review classified every unexplained peak again, with all its rivals. A peak already had a time for its next test, from the nats that it lacks.
Beside moving sources it now waits for that time, 8 s at most, unless its squared z has grown by 30%, the model has changed or a page ends.

## Gains

CPU-seconds on an idle EPYC VM, three alternating runs, with 23 processes at once. *Before* is the parent of these changes. The scene's search is the old one in both columns.
*After* also has two changes to the identity of sources, and the early end of path fits that is described below.

| Input | Before | After | Ratio of the medians |
|---|---|---|---|
| Four live leaders, dry at 2% loss | 111, 109, 108 | 26, 21, 22 | 0.20 |
| The same in the storm | 124, 131, 130 | 58, 51, 50 | 0.39 |
| Four busy regions | 222, 227, 224 | 202, 183, 179 | 0.82 |
| The same, with every peak tested in every review | | 224, 210, 197 | 0.94 |
| The same, without the early end of path fits | | 196, 180, 175 | 0.80 |
| Three nights of `working-port`, 900 s each (seeds from 6840201) | 158, 156, 161 | 156, 143, 145 | 0.92 |

So the test of late readings gains a factor of 2.6 to 5 on a live node, and the peaks' schedule 13% in the busiest regions. `replay` has no late readings, and gains only the latter.

## Rates

Each column has the same seeds, from 6840000 on. A row's difference is within chance, and the port's sample is too small to show a loss of a few percent.

| | 52a4625e | After |
|---|---|---|
| `beside-mover`, 240 seeds: alarm in 90 s and 25 m | 168 (64 to 76%) | 167 |
| Missed | 60 | 60 |
| The first circle holds | 175 of 184 | 169 of 183 |
| An id shared with another source | 11 of 182 | 13 of 182 |
| `working-port`, 12 seeds: alarm in 90 s and 25 m | 83 of 96 | 82 |
| Missed | 4 | 6, both further ones on one seed |
| Wrong incidents | 6 | 9 |

Both columns *After* still had the early end of path fits. That of `beside-mover` also had the prediction for the screen, and that of the port the two changes to identity.

## What failed

- **Refitting only the newest 48 to 80 s of a path.** Of 240 threats beside a moving source, 152 alarmed in time instead of 168. With the whole window, 14 of the 18 lost ones returned.
  The background at the window's start has probably absorbed a part of a threat that the path's fit no longer sees arrive. No unit test of the paths showed this, only the campaign.
- **Ending the fit of an alternative early.** Over half of the paths' steps try a trial source, its removal, a fault or a turn. Stopping once 2.5 times the next step's expected gain cannot close the gap
  saved about a sixth of the steps in recorded fits. It gained no measurable time, and a faint, fast source's course was published 63 m off.
- **Ending every fit at an expected gain of 2 nats,** instead of 0.5, saved 17% of the steps. A source that stopped abruptly then got a second id in one test.
- **Keeping a moving source from triggering the screen.** Its passage ends at the last review, so its own counts trigger 38% of a port's reviews. Predicting them removed 27% of all reviews, but those were the cheap ones: 6% of the time in one run.
  The rates beside a moving source did not change, but five marginal tests of stopping and parking sources failed.
- **Extending a rerun to the next page that needs one,** to merge reruns. It ran through pages whose readings had not arrived, and listed a ghost. The following pages are now only tested before the flags are cleared.
- **Clearing only the flags of the rerun's own seconds.** A peak that rested on the pages before them was rerun 13 times in one region.
- **Asking 3 nats of every peak** lost a source that stood directly under a detector, whose late neighbors added 2.5.
- **Letting peaks wait while pages are late, too,** gained nothing.

## What stands in the way

- **The paths.** The busiest regions need 33 to 60 CPU-s in 660 s before the scene's savings, and the target leaves them 31. One step of a joint fit has about 130 parameters and 170 slots, and takes 3 to 8 ms.
  A refit has 8 to 20 steps. Each attempt to make fewer cost detection or identity. Restricting a fit to the slots that its paths reach should change no decision, and was not built.
- **A port's night is flat without the scene.** With the shorter window, the paths' fits were 13% of it, and the history's 9%. No other test exceeded 7%.
- **Late readings still double the time in a storm.** Each delivery needs a review in the next second, because no `clear` may stand over an untested reading. Ill-timed steps and peaks in the halo start most of the remaining reruns.
- **Followers** still fit everything that they review. They gain from the test of late readings as leaders do, but that was not measured.
