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
