# One test for the changes of a known source

## Problem

At fcaf8eb a new source had to beat rain and faults in the classifier. A known one moved, grew or ended on 10 to 20 nats from
plain residuals, with no rival. So a removal in rising rain made an incident three times stronger, a stay of 15 to 40 s decayed to
3% of its strength before it ended, and rain in an outage ended 4 of 16 standing sources. This replaces the rules of `tracking.md`.

## Decision

`ChangeTest.classify_change` tests the steps at the likeliest onsets in the classifier's contrast, so with the rain field marginalized.
Its hypotheses are: ended, moved on a path, standing nearby or with another strength, a second source, a vehicle, a faulty detector and
an obstruction. Each is weighted by its rate. A source of age T changes at the rate 1 / T, which gives each doubling of its age the same
risk. Growth takes the new source's own test. Otherwise an estimate is replaced only by one with more evidence since its last change,
and is final after about 4 minutes of readings.

One formula covers both a long stay and a short one. Under "ended", the step is minus the filter's excess, and its variance changes by
var(background) - var(background + excess), which is negative after a short stay. That replaced a separate absence test.

| Case (seed 0 unless stated) | fcaf8eb | Now |
|---|---|---|
| Last report of 9 short stays, lowest share of the truth | 3% | 92 to 95% (seeds 0 to 4) |
| Rain in an outage: lost, too strong, of 16 | 4, 14 | 0, 0 (seeds 0 to 8; the background's gap model does most of this) |
| Removed in a first shower's rise, of 49: in alarm after 5 and 26 minutes | 5, 3 | 2 to 9, 0 to 3 (6 seeds) |

## What failed

- **The smoother's fit to a sharp change is useless for what remains.** When 1,500 cps left, the field followed the drop, and a remnant of
  4 cps beat "ended" by 100 of 2,000 nats. The remnant is now located in a fit that treats those readings as unknown. If none is found,
  the source has ended.
- **Waiting for a faint remnant of a strong source** took 10 to 20 s, and found phantoms. The source now ends at once, and a remnant is found
  as a new source. That exposed two older faults: its onset fell inside the stay, where it was discounted for ever as a late sighting, and
  the burst rival took the stay itself for a burst.
- **The wide prior counted as evidence.** A source's prior has 50% scatter, so that its misfit is never a second source. Right after a source was
  found, any narrower hypothesis won on width alone: "ended" by 10 nats over a real source, and "changed" every few seconds beside a hotspot.
  Widening "changed" to match stopped the second and made the first worse. Both now pay what a narrow "unchanged" would gain.
- **Equal priors for ending and for changing in place** gave odds above 2.5 in about 4 of 10 sources that stood through a first shower. At
  3% for a change in place it was 5 of 50.
- **A path from the old position always fits a source that is still there.** It moved standing hotspots when readings were late, and sources
  beside a noisy detector. A move now needs the drop itself, or a path that beats all that does not move. The path also began a second too
  early and counted the source's last readings, so a sharp departure is timed by a CUSUM on single seconds.
- **A changed source that could not be located again was ended.** Both cases examined were still there. It now keeps its estimate.

## Removal in a first shower

`source-absence.md` replaces this part.

The evidence stops growing when the removal coincides with the end of the rise, because the unknown responses absorb the step. So the
threshold falls from 7.6 to 2.5 nats of posterior odds as the drop ages from 1 to 10 minutes. In 50 sources that stayed, the odds peaked
at up to 6.2, but only for young drops.

Wrong guess: that the rest is an information limit. An oracle that knows the rain field, the position and the second, but not the responses,
expects 10 nats at the 1st percentile after 5 minutes and 21 after 26. At 7.6 nats it leaves 0.8 and 0.03 of 49 in alarm. For its slowest
sources the engine expects 8 to 10 nats and gains nothing after 5 minutes. The field's marginalization costs 30% of the information, the unknown
second about 2.7 nats, and vehicles that change nothing add about 1.4 nats to the null. The rest is probably the field's error and the renewed
departures, which that case does not have. The incident stays open until the rain has decayed, which is the safe side.
