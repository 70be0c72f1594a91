# Rain: tracking the field without losing the source

## Problem

A shower adds 9 cps in 3 minutes, as much as a target source adds at its nearest detector. A field that follows it also
follows a source. All figures are on tuning seeds, `grid`, strength 3.5. "Found" is within 90 s for a source that arrives
during the rise, in a first shower / with learned responses (300 to 500 trials; the corroborated oracle finds 95%).

## Steps

| Design | Showers with a false alarm | Found |
|---|---|---|
| 1. Common and local (60 m) alpha-beta filters with one gain. The test marginalizes a Gaussian process over the residual. | 8 of 200 | 15% / 21% |
| 2. Drift and response noise grow with the weather; slopes are damped; the scatter variant is given to both hypotheses. | 0 of 240 | 19% / 25% |
| 3. The filter's change inside the window is put back, and a ladder of fields is marginalized over all detectors. The filter gets a quadratic stage, and its local stage opens only under an edge. | 0 of 240 | 48% / 65% |
| 4. Response prior 24% (was 30%), less rain drift, fields scaled to the window's length, corroboration by age. | 0 of 200 | 59% / 77% |
| 5. A lower prior for positions outside the bounds. | 2 of 800 | not measured |
| 6. Learned responses are doubted by 6% and by 30% of their deviation; more rungs. | 0 of 2,400 | 57% / 72% |

Steps 2 to 4 each changed several things, which were not measured apart.

## What was wrong

* **Step 1's false alarms were mostly not rain.** A variant with 25% scatter existed only under the source hypothesis, to
  forgive a strong source's misfit. Any 8 sigma outlier then favoured a source, anywhere. It also let a burst in one
  detector corroborate itself at 11 nats. Every nuisance must be available to every hypothesis.
* **Step 2 hid sources.** The local filter absorbed the peak and left the neighbours 1 to 2 cps *below* their background.
  They refuted the source, and its nearest detector was quarantined. I had expected the Gaussian process to make the
  absorbed part irrelevant. It does so only with a flat prior, and then it removes the wings a second time.
* **The highest null statistics lie outside the bounds.** After step 4 all six above 16 nats in 200 showers were 60 to
  200 m from any detector: a front entering the halo. With step 5 the count above 14 nats fell from 9 in 200 to 7 in 800.
* **Responses absorb the shape of past showers.** An edge that clipped the halo's corner left two responses far too low,
  with a stated error of 3%. All four later showers over that region reached 20 nats there, and two alarmed.
* **A strong source's far field passed for rain.** With the attenuation fitted wrongly, the field rose to +600%. Detectors
  whose offset exceeds 40% of their level now say nothing about the field.

## The bound

On paper, corroboration comes from wings of 0.3 to 2 cps over a dozen detectors: sum 20 cps, sum of squares 12. Marginalizing a
quadratic over 185 detectors takes about 45% of that information, and the rain raises the variance by 30%. In a first
shower the response's error is 24% of the rise inside the window and does not average down, so the statistic of a source
with 7 cps at its nearest detector peaks near 18 nats and then falls. The targets of 85% and 95% are missed.

Not tried: an edge is one-dimensional, so modes along one of several directions would imitate a source less than
isotropic ones do. The response spread could also be estimated from the region instead of being assumed.

## Sources that were learned

A missed source becomes rain response, and the absent test then passes against the poisoned background. Requiring every
cell to exclude the target against the background from before the shower would be strictly right, but in a first shower
that error is 2 cps, so no region could be clear for over an hour. `baseline.py` keeps that background and withholds `clear`
only where the present test or a 4.8 sigma peak has raised a doubt. At 7.5 sigmas it unlearns the levels, and the
ordinary test finds the source.

Unlearning made its own false alarm, once in 80 region-days: a shower's edge at a corner of the site was unlearned as a patch
of 16 detectors, which then had the shape of a source. The peak must now also stand above its 15 nearest detectors. After
that, 160 region-days had no alarm, 99.6% of dry time and 94% of rain time clear, and 1.9 suspicions an hour citywide.

A shower that wets only a corner of the halo does not raise the filter's gains, and the ladder pays for all of its 36 modes
(my estimate is 30 nats), so the present test can reach 50 nats there. Only the geometric rule in `ghosts.py` keeps that from an alarm. A
ramp from each direction as a null template would explain it for a few nats, but at a corner of the site it is also the
shape of a source outside, so it was not built.
