# One cleaning stage for counters

## Problem

Counter faults were found by pair statistics at page ends, after 45 pairs, so about a minute late. A group of faulty
counters alarmed first. Logged sums were split into seconds before any check, and the split makes a frozen sum look like
Poisson seconds. A calibration learned zeros. At the release, `frozen_interval_sums.py` gave `clear` over a source for
600 of 600 s, `stalled_loggers.py` 5 false alarms in 6 stalls, `zeros_in_calibration.py` 13 at 16 groups, and
`saturated_tubes.py` located 4 of 8 sources.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| State | A function of a window of rows, the levels and two known faults | A streaming filter: late readings would need it rewound, and its memory a place in checkpoints. The old statistics were not in them. |
| Rows of a log | The same kernel on a matrix of rows, before the split | Finding rows again in the split seconds: phases differ, and corrupt values lose their signature |
| A live catch-up sum | Missing | Spread: an alarm cites the archive's values by checksum, so the engine may mask a reading but not change it |
| A logged catch-up sum | Spread if the stall is up to 90 s or holds an excess, else missing | Always spread: a shower inside a long stall would come early at one gateway. Never: hides a source that stayed during the stall. |
| A high, non-Poisson segment | Masked if the ring is below a quarter of the inverse-square bound | By signature alone: 10 s sums of a 60 s moving sum have 1.1 times the Poisson dispersion |
| A moving average of seconds | Named and used | Masked: its mean is right, and a site of such counters would go blind |
| Eight counters at one high value | Alarm, as the design demands | Stuck, which is likelier for 65,535, but a miss is the worse error |

## What failed

Trials are on a 100-detector site, with groups of 1 to 20, a shower in a third or all of them, and seeds from 900000.

- The noise CUSUM at 10 nats named a healthy detector in half of the runs. Adjacent pairs share a reading, so the tail's
  exponent is about 0.55, not 1. It masks from 20 nats (10 for the newest seconds and for rows) and names from 25.
- With looser valleys, a source's single row plus two chance dips was masked as noise. Peaks are now cut at 3.5 sigmas.
- A running total on 20 counters alarmed at its second reading, in 3 of 4 runs, when each had only doubled. Withholding
  flat onsets removed that, but delayed saturating sources by 4 s, until it was limited to five levels.
- In rain the ring rose, and confirmed corrupt rows and totals: 2 to 4 alarms in 18 runs for each. Rain is now fitted
  beside the source.
- That fit, and a window of three rows for loggers out of phase, then hid 5 of 12 sources of 35 cps that stayed 10 s in
  60 s rows. With a baseline on both sides, the row's own window, and a doubling required of a lone row, none is hidden.
- One chance repeat before a source's row passed for a stall. A stall now needs three equal rows.
- Whole cps at 60 s are multiples of 60 that repeat half of the time. They were named as cpm and as stuck, until the
  stage got the rounding quantum.
- A detector's own unit was inferred from its mean, so a change to cpm within a log converted all of it. At 30 s, a
  background of three times the typical one also passed for cpm.
- The first pass was one loop with seven accumulators, which LLVM did not vectorize: 441 us for 176 x 144 readings, against
  15 us for the old read. Five short loops take 29 us. Reviews then read the same pages often enough for 20% of the engine's
  time, so each page's result is cached: 6% of a replay with three showers under a profiler, against 5% at the release.

## Saturation

The fit knew 8-bit wrapping only, and searched within four spacings of the brightest detector, which is on the rim of a
saturated patch. With 8 trials of each counter at 70,000 cps, on one region and on five:

| Counter | Not one incident within 25 m, before | With a ceiling and a search around the plateau |
|---|---|---|
| Zero above 1,000 | 3 | 0 or 1 |
| Wraps at 4,096 | 2, one without an alarm | 0 or 1 |
| Folds back at 5,000 | 5 | 0 |
| Clips at 255 | 6 | 2, where the whole region clips |
| Wraps at 256 | 8 | 5, where the whole region wraps |

- Spreading 48 slots over all distances lost the plateau that had caused the spreading. A plateau now gets up to 128.
- Where every counter wraps, the fit placed the source at random, 250 m off with a radius of 35 to 67 m, after up to 139 s. Enclosing any window
  without a spatial pattern cured that, but lost 4 of 12 sources that the outermost counters locate. It is now enclosed only if the fitted
  model explains none of the counters in range: 6 of 6 within the radius, in 25 s at most. On 8 sites of one region without attenuation,
  a moving track still starts from the wrapped counts in 3, and one of those never alarms; 2 had no standing alarm before.
- A site in which all counters clip had a track but no estimate, and so no alarm. It now gets the site's center.
- Quarantining all of those counters from the onset left no step for the ending to undo, and the alarm stood for ever.
- A plateau with a quiet ring lost to the fault hypothesis in 14 of 18 trials, which is why eight doubled detectors bypass it.

## A ceiling that did not exist

The fit without a ceiling widened the scatter of distant detectors, and the fit with one did not. Where those detectors fit well, the narrower
variance alone gained 12 to 14 nats, against odds of 9. So 60 of 60 healthy sources of 1,500 cps were `saturated`. In `hotspot` 1142237 (`fixed`,
`harbor`) five healthy tubes were then quarantined, and the estimate moved 130 m. Trying a second attenuation did not help. Compared at
the same scatter, the ceiling gained 5 nats at most in the fits that began that failure, and only the 2 of those 60 sources that exceed `saturation_cps` are flagged.

Going back to the widened scatter whenever there is no ceiling cost precision: a source 80 m inside unread detectors was 32 m off, with a radius of 25 m. The even
scatter without a ceiling is now a third model, and the likeliest of the three is kept.
