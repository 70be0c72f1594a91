# A source in the calibration

## Problem

A source that stood while the background was learned became background. With sources of 10 to 100 times the target, all 4
of 4 regions read `clear` for ever, and `plan` said nothing. Health flagged single high detectors, but one detector of an
undeclared size looks the same, so that flag cannot withhold `clear`.

## Method

The only evidence is the shape of the learned levels. `engine/calibration_peaks.py` fits a source to the 28 detectors around
each high one, against flat ground and against plateaus. The siting errors are a normal plus a wide part, both fitted to the
rest of the region.

The test reads the levels in the engine's state, not the counts. So one call covers calibration files of any release,
regions that learn from live readings, and detectors that are added later. It runs whenever more detectors have a level.
Its items are stored, so that a slowly changing level cannot end one.

## Options

Levels came from 120 s of both ground truths on both layouts. "Grid" is a plain grid with 15% siting and a source of 35 cps.
The source-free kinds multiply the simulated levels: *sizes* by 0.5, 1, 2 or 4; *few* 8% of the detectors by 2 to 10; *block*
a square of 120 to 400 m by 1.3 to 4; *row* one row by the same.

| Option | Grid found | 35 cps found | Worst source-free kind |
|---|---|---|---|
| Cauchy tail, any plateau at even odds, 6.9 nats | not run | 21% | 0 of 480 |
| Normal wide part, plateaus by their area and height, 6.9 nats | 45% | 46% | 0 of 400 |
| The same at 2 nats | 96% | 79% | 4.3% (row) |
| With rows as plateaus and a second, wider tail, 2 nats | 99% | 87% | 3.0% (few) |
| The same at 4 nats | 88% | 73% | 1.0% (few) |
| Chosen: 2 nats, rising to 5 as the region shows undeclared sizes | 98% | 83% | 0.7% (block) |

Wrong guesses:

- That Markov's bound would give a usable threshold. At 6.9 nats it loses half of the sources, while ordinary regions stay
  below 0, because the model allows them more outliers than they have. Regions that do have outliers come near the bound, so
  the threshold follows the fitted outlier fraction.
- That a heavy tail costs nothing. A Cauchy tail let siting explain a source of 20,000 cps among mixed sizes in 21% of the trials.
- That flat priors on the siting would do. On a site of 9 detectors they explained a source of 350 cps as siting.

## Result

On 200 fresh sites:

| Source-free kind (800 regions each) | Plain | Sizes | Few | Block | Row |
|---|---|---|---|---|---|
| Regions with a peak | 1 | 2 | 3 | 5 | 2 |

| Strength (cps) | 10 | 20 | 35 | 70 | 140 | 350 |
|---|---|---|---|---|---|---|
| Located within 45 m, of 200 | 23% | 70% | 84% | 95% | 99.5% | 100% |
| With undeclared sizes of 0.5 to 4 | | | 1% | 12% | 42% | 88% |

The plain grid gave 99% of 600 at 35 cps. A region takes about 6 ms, or 80 ms with undeclared sizes.
