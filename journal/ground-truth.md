# Ground truth: counts as a function of detector and second

Detector hosts restart, regions overlap in their halos, and a trial simulates only a few regions of a
city. All must see the same counts, so a count is a hash of (seed, detector, second) and not the next
value of a generator. NumPy's Poisson sampler consumes a varying number of random values, which rules it out.

Thirty weeks of 20,000 detectors with halos are 7 x 10^11 readings, so the cost per reading matters.

| Sampler | ns per reading, sampler / all |
|---|---|
| An alias table for each 1/8 cps, plus inversion for the remainder | 14 / 20 |
| The same, with the table loop free of unpredictable branches | 7 / 10 |

Both are exact: the thresholds have 56 bits, and a test compares the table with SciPy out to 8
standard deviations. A normal approximation was rejected on paper, since false alarms live in the
tail that it gets wrong. Weather and drift are computed every 12 s and interpolated. One second of
185 detectors at a time, as a live host draws them, takes 13 us.

The drift is summed with `einsum` and not with a matrix product, whose rounding can depend on the
shape and would let two processes disagree on a count.

Rain is not derived from a deposition rate: steady deposition rises over an hour, and the requirement
is +30% in 3 minutes. The rise is a smoothstep, and only the decay follows the Bateman equations.
