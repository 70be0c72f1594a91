# Departures of stacks, and the yard margin

## Problem

A stack's shadow falls with the square of the distance, so its departure looks like a source of 1 to 4 cps. The study that
preceded this work, at commit fcaf8eb, found the cause in the calibration: 273 of 479 stacks that stood in it alarmed as
they left, against 10 of 394 that were seen to arrive on open ground.

The same study bounded what any test can do. This is the share of target sources that one likelihood ratio test with the true
priors accepts at 90 s, on `grid` / `harbor`:

| Evidence | 1% of departures alarm | 0.1% | 0.01% |
|---|---|---|---|
| The steps | 75 / 63% | 53 / 49% | 42 / 43% |
| Also the levels before them, against the neighbors' | 93 / 78% | 79 / 65% | 65 / 56% |
| Also the simulated ramp, which a slow vehicle can have too | 99.7 / 92% | 96 / 81% | 88 / 72% |

So a low rate of alarms and the dry delay cannot both hold, and the study made the margin a site-wide setting. With no
margin 13% of all departures alarmed, and with 4.6 nats 1.3%, while `grid` fell from 95% to 70% within 90 s. More shapes, more
scatter, a deeper prior and a wider level spread gave it no better trade.

## Where the margin applies

| Option | Why not, or result |
|---|---|
| A site-wide setting | Off, yards raise false alarms. On, the whole site is slowed. Removed. |
| Until a detector has returned to its highest level | Another stack may have stood beside it all along, which is the normal state of a yard. Not built. |
| For a fixed week around each obstruction | One parked vehicle would slow a downtown block for a week. Not built. |
| Chosen: until the counts have lasted four dwell times | An unseen stack has stood since the counts began. The dwell time is that of the stacks seen there, from 6 hours to 4 days. |

One obstruction applies the margin within 2 spacings. A Gaussian kernel adds several up, so that a yard's gaps close. A declared
yard has it for 16 days.

The margin slows alarms, not exclusions. So its cells are reported as slow, but keep the 180 s deadline and are no lost
coverage. Otherwise one stack would have kept a region `undecided` for a day after it left.

## The margin's size

Declared yards, both ground truths and layouts. The rows differ in their seeds, except the first two.

| Option | Unseen | Seen | Target sources within 90 s |
|---|---|---|---|
| 5.5 nats | 8 of 373 | 0 of 538 | not run |
| A ship also lowers the neighbors that it is compared with | 7 of 373 | 0 of 538 | 53% of 400 |
| The same, on fresh seeds | 23 of 710 | 2 of 1,078 | |
| 6.9 nats | 6 of 435 | 1 of 629 | 46% of 400 |
| With the five corrections below, on fresh seeds | 4 of 800 | 0 of 1,331 | 38% of 104 |

The last row's 95% bounds are 0.14 to 1.3%, and below 0.28%. Without a margin, 81% of such sources alarm within 90 s. With it, 91% are an alarm or a located suspect by then, and none of
904 was under `clear`.

Wrong guess: that the remaining alarms were the tail that the margin allows. Several came in the same second at both margins,
so they beat the departure by far more. Their Bayes factor was too low:

1. One or two of the 2,048 sampled shapes held all the weight. A second sample now surrounds the best one.
2. The deficit of another obstruction in the patch lowered every shape, once by 8.6 nats. No shape now falls below its prior.
3. A secondary peak sampled its shapes 80 m from the source that it fitted.
4. Most of the rest were ships with flat shadows wider than the widest shape.
5. A seen stack lost its remembered deficit when an unseen one under it left, and a slow arrival was never accepted at all.
   The measured shadow is now a hypothesis, and a low level counts as a seen obstruction.

The first three cost 1 of 248 paired sources within 90 s outside yards. With all five, 7 of 35 known failures still alarm.

## Classes

A yard cell is covered only if a target source raises its nearest detector by more than any stack hides. Of the sources in
covered cells, 88 of 94 alarmed within 80 s with that step at 47% of the background, and 74 of 79 at 68%. Raising it hardly
helped, so the rule now also allows for a source at the cell's far side. That leaves about 2% of a yard covered, too few
trials to measure the rate.

## The prior outside yards

Outside yards a source still had to beat an unseen departure by 0 nats, which is even odds. That margin levels off with time, so
a source near the limit never alarmed: 82% of strength 2 within 15 minutes, against 98% at fcaf8eb. And the step from 6.9 nats to 0 at a
yard's edge let 2 of 1,478 seen and 4 of 132 unseen departures alarm in undeclared yards, all at a margin of 0.

When a source has passed every other test, its lead over the departure is below these values in this share of trials:

| Sources | Trials | -4 | -3 | -2 | -1 | 0 | 2 | 4 | 7 |
|---|---|---|---|---|---|---|---|---|---|
| Target, `grid` | 600 | 0 | 0 | 0.3% | 0.5% | 2.7% | 28% | 54% | 72% |
| Target, `harbor` | 300 | 0 | 0 | 0 | 0.3% | 4.0% | 34% | 60% | 77% |
| Strength 2, `grid` | 150 | 0 | 0.7% | 2.8% | 13% | 34% | 65% | 75% | 85% |

So open ground has -4 nats. With 4 cps at the nearest detector, 46.0% of 150 then alarm within 90 s, against 46.7% at fcaf8eb. The cost is that
the first unseen departures of an undeclared yard alarm more often: 30% at -4 nats, against 11% at 0.

Only stacks get the -4 nats. With it on ships and wide objects too, `hotspot` 1100001 gained a ghost on a distant source's fringe, which the wide shapes
had explained by 3 nats. They stand for any broad rise, so they keep a margin of at least 0. That left strength 2 at 55.5% within 90 s and 98.0% within 15 minutes
(200 trials; fcaf8eb 57.0% and 97.5%), and took the first departures from 30% to 26%. The next table was weighed before this change.

Each site at which an obstruction was seen adds to the log odds. The table weighs the margin at each departure of 24 `stacks` seeds
(303 unseen, 42 of them beside an arrival, and 551 seen) with the alarm rate of an unseen departure at that margin. The last column ignores that
a seen one must also beat its remembered level. d is in spacings, and n counts the region's sites.

| Share of the full margin | Unseen | Beside | Seen |
|---|---|---|---|
| Before: 0 or 6.9 nats (fewer seeds) | 10.8% | 2.6% | 2.2% |
| sum (2/d)^2 (fewer seeds) | 21.8% | 3.9% | 3.2% |
| The same + (n/8)^2 (fewer seeds) | 20.6% | 2.8% | 2.4% |
| The same + n/6. One site slows 63 detectors. | 17.4% | 1.5% | 1.6% |
| sum (2/d)^4 + n/6. One site slows 28. | 18.9% | 1.8% | 2.0% |
| The same with n/4. Two sites slow a region. | 17.3% | 1.3% | 1.6% |
| n/6, and a `high` detector with a stack's step is a site. A fault slows the sources beside it. | 16.2% | 1.5% | 1.1% |
| Chosen: n/6, and such a detector counts in n only. (Weighed without the limit of two.) | 16.9% | 1.4% | 1.3% |

Drops of 5 nats as sites took the middle column to 0.3%, but 65 dry region-hours without any obstruction had 6 of them. Not built.

Both seen failures that were traced had the same history: an unseen stack alarmed as it left, the next stack was taken for that source's
weakening, and its departure was a new source. Their regions had 7 and 9 sites by then, none within 5 spacings. The term in n covers them.

### The oracle

What remains beside an arrival are arrivals that reach no detector. An oracle that knows their position and onset has an error of 0.8% of a
detector's level after 900 s. In `stacks` 1000017, 1110006 and 1110028 (`composed`, `harbor`) the steps were 0.5%, 0.7% and 1.5%, so its z is
below 2, and the region had seen no other obstruction. Only a margin everywhere prevents these alarms.

## Wide shadows

Six of the seven unseen alarms in declared yards were with `fixed` physics, whose ships have round, flat shadows. A model of the test alone (1,200 ships, 3,000 stacks and
1,000 target sources on 40 regions, 8 looks each, no rain field) gives these alarm rates at 7 nats. "Pooled" has one ship in ten.

| Change | Ships, `composed` / `fixed` | Pooled | Sources within 90 s, `grid` |
|---|---|---|---|
| Before | 4.2 / 28% | 1.8% | 34% |
| Depth relative to the open level, not the covered one | 5.0 / 29% | 1.9% | 31% |
| Four times the shapes | 1.7 / 23% | 1.4% | 33% |
| Three local samples, not one | 1.8 / 23% | 1.4% | 34% |
| A second scatter, of 45% of the source's steps | 0 / 1.3% | 0.07% | 1% |
| A scatter of 30% of a wide shape's own shadow, one local sample | 1.2 / 5.7% | 0.46% | 31% |
| The same, two samples | 1.0 / 3.3% | 0.34% | 31% |
| Chosen: 50%, two samples | 1.2 / 2.0% | 0.31% | 32% |

Wrong guess: that the depth prior was too shallow. The scatter was a share of the *source's* template, so it was nearly 0 at a ship's outer
detectors, where the source could still bend its shielding to fit.

The looser shapes also fitted the first 8 s of a distant source's fringe. That was accepted as a departure, and hid a target within the fringe
(`test_companions.py`). A wide departure is now accepted only after 30 s.

At 5 nats the chosen model gives 0.5% and 44% of sources, and at 4 nats 0.8% and 53%. The margin stays at 6.9, because it is also all that protects
a stack whose arrival was missed, and those have a limit of 0.1%.

## Result

Seeds from 1110040 for `stacks` (36) and from 1110200 for `yard` (16), which chose no parameter.

| Kind | Seen | Unseen beside an arrival | All unseen |
|---|---|---|---|
| `stacks` | 0 of 838 | 0 of 69 | 61 of 519 (9.0% before, on other seeds) |
| `yard` | 1 of 382 | | 1 of 257 |

Those counts do not certify either limit. The weighed estimate for the middle column is 1.4%. Of the earlier failures, these still alarm: `stacks` 1000017 (the oracle's
case), `yard` 1000006 (seen: the detector with the largest step had no remembered deficit) and `yard` 1000029, 1000031 and 1000041 (unseen). The new seen alarm is
`yard` 1110213 (`fixed`, `grid`): a ship whose step at one detector was 6.7 cps against a remembered deficit of 2.7, after three unseen stacks had left nearby.

`evaluate`, seed 1110001, paired:

| Case | Trials | fcaf8eb | 93ee892 | Now |
|---|---|---|---|---|
| Dry `grid`, p50 / p95 / p99 | 600 | 28 / 84 / 150 s | 29 / 93 / 199 s | 30 / 89 / 144 s |
| Within 90 s; in covered cells | | 95.5%; 99.7% | 94.3% | 95.3%; 99.7% |
| Dry `harbor`, p50 / p95 / p99 | 300 | 32 / 178 / 639 s | 35 / 196 / 609 s | 35 / 159 / 450 s |
| Within 90 s; in covered cells | | 84.7%; 98.8% | 83.0%; 97.6% | 83.7%; 98.2% |
| Strength 2, within 90 s; within 15 minutes | 200 | 57.0%; 97.5% | | 55.0%; 96.5% |
| 4 cps, within 90 s; within 15 minutes | 150 | 46.7%; 68.7% | | 44.7%; 66.0% |

In the slowest dry trials the departure no longer binds. The alarm threshold or a faulty detector does. A faint source's statistic was also 0.5 to 1 nat
below fcaf8eb's on the same counts, in two trials that were compared; the cause was not found.

## One stack is one site

A single stack of 35 m left 2% of a region of 64 detectors covered, where 45% had been. Its own low levels were recorded as two further sites, and three sites make the margin positive
everywhere. A level that a standing obstruction explains is no longer a site. Beyond 2 spacings, a site now adds at most 0.2 of the margin, so that one alone slows no alarm there:
the margin had been positive to 115 m. The same region keeps 31 to 34% covered.

## A lower margin while the onset is young

Beside one seen stack, 26 of 40 target sources had no alarm in 900 s, while none of 120 unseen departures alarmed. Without any seen stack, 42 of those 120 did.

My first change was half the margin beside a single site, 3.3 nats. It found 24 of the 40 instead of 14, and no departure of the 120 alarmed. But two existing cases did, and one of them
still at 5.5 nats: its lead crept up for 400 to 900 s. Sources gain theirs early, so the margin is now lower only until the deadline, and in any yard. These are declared yards, with one ship in five departures (seeds from 5121000):

| Margin until 90 s | Target sources of 60: within 90 s; within 180 s | Unseen departures of 300 that alarm |
|---|---|---|
| 6.9 nats | 20; 23 | 0 |
| 4.4 nats | 32; 34 | 1 |
| 4 nats (chosen) | 35; 39 | not run |
| 3.5 nats | 40; 46 | not run; 1 of the 8 in `test_yards.py` |
| 3 nats | 43; 47 | 1 |

The remembered departure of a seen stack keeps its 6.9 nats. The other sources tie with a departure or a faulty detector, and none of them is `clear`.

Two attempts gained nothing, and were not kept.

- **A gradual rise as evidence of a departure.** Stacks take 10 to 600 s to leave, so I added the odds of a ramp to the margin. The same 42 of 120 alarmed: at the alarm's 21 nats, a ramp
  leads a step by under 3. The study's third row needs the true ramp and sources that never have one. So the target of a third of the alarms in an undeclared yard is missed:
  a source and a first unseen departure have the same counts, and only a declaration or earlier sightings can give the odds.
- **No seen stack's deficit as evidence of an unseen one.** That counts it twice, but removing it found 25 sources instead of 24.
