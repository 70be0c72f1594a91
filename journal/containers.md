# False `clear` over sources in containers, and the time that is `clear`

## What came before

At commit fcaf8eb, 8 to 12% of dry time was not `clear`. The study before this work traced most of it to cells that a shower
had left open for ever, because a step at a wet onset keeps that rain's field error. Comparing the newest dry counts with the
rates before the shower (`engine/baselines.py`) brought 8 paired weeks from 6.0% to 0.08% on `grid` and from 7.0% to 1.6% on
`harbor`. Watching for 5 hours then showed 10 false clears among 244 sources that arrived in containers in a first shower.

## Causes

Target sources in containers, both ground truths and layouts. A container leaves a median 91% of a source's excess, but
under 63% in 1 of 20 cases, and under 46% in 1 of 100. In a first shower, 8 of 450 were under `clear`, and 30 more in cells
that had become blind.

| Cause | Change |
|---|---|
| Wald's test of a strength excludes any excess below half of it, and an exclusion is final | No strength is excluded while the counts show a third of it |
| The nearest detector is quarantined as `high`, and the container has hidden the fringe | That onset is reopened, and the cells within 0.7 spacings must exclude half the target |
| The source is accepted as a departure without being refuted, and an earlier exclusion stands | That onset is reopened |
| A cell stays open because of the source, and is then classed blind | A second test compares the newest counts with the last dry baseline (`engine/excesses.py`) |

## Options

| Option | Gain | Cost |
|---|---|---|
| A share of 0.3, of the excess corrected for rain's leakage | 5 to 2 of 8 known cases | `clear` in learned rain 46% to 37% |
| Chosen: a share of 0.33, of the measured excess, with the reopened onsets | Dry: 7 to 4 of 600 | None in rain and 0.4 points of dry time, in 2 days |
| A wide disturbance around each unrefuted `high` detector | 1 of 3 in the earlier study | 13% of one week in 72. Removed. |
| The excess from the smoother's step at each wet onset | | Above 6 nats for a fifth of the source-free time. It keeps the rain's errors. |
| The same in open cells only | | `clear` in rain 65% to 53% |
| The excess over the baseline, from 4.5 nats (8 if excluded) down to 0 | | An excess in 15 of 48 source-free first showers, an item in 10 |
| From 7 (10) down to 0 | | An item in 6 of 32 runs of two or three showers |
| Chosen: from 7 (10) down to 2, an item only after 15 dry minutes | | An item in none of those 6 |

Wrong guess: that an excess could simply end below a small positive ratio. A gap gives a ratio of 0, so it ended every
excess. The end now needs readings.

Most of the time without `clear` in learned rain is held by slow cells that cannot exclude the target while the rain's errors
last: 637 of 1,101 pages, against 386 for covered cells. Classing them blind would approach the aim of 80%, but a source in
them would be under `clear`. That was not done.

## Result

Fresh seeds, all at the target strength, with the source's region run alone: 4 of 600 false clears in dry weather (0.2 to 1.7%),
and 2 of 210 in a first shower, watched for 5 hours (0.1 to 3.4%). Another 6 and 9 were under `clear` in cells that had become
blind. So at the target strength alone the rate is not shown to be below 0.5%.
The `container` campaign, with its mix of weathers and strengths, had 1 of 570 before the excess got its final thresholds.

`clear` holds for 31% of a learned shower and the hour after it, as before on the same 32 seeds, and for 33% of a first shower
(40 seeds).

## The oracle

This oracle knows the position, the onset and the shape of the net excess, and sees only counting noise over the 1,800 s before
and the 900 s after. For 2 of 1,200 dry containers its signal is below 4 standard deviations, and for 6 below 5. A region
tests hundreds of positions and onsets an hour, so a test that withheld `clear` at such a level would never give it. These
sources have nothing to locate: their counts are those of the background, which is the case of a source that its container
cancels. Two of the four dry false clears that remained on the tuning seeds were of this kind, at 3.7 and 4.4.

Where enough of the excess is left, a source that cannot be told from a departure or a `high` detector is a located `unverified`
item. A source with 55% of its excess, midway between four detectors, is still excluded during a first shower. It becomes an
excess as the rain decays (`tests/engine/test_false_clears.py`).
