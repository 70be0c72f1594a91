# A threat was called harmless, or absent

Found in public reports, and by an independent test of the files.

## How it showed

Shielded U-233 was `norm`, "Th-232 (100%)". Another shielded threat was `medical`, with 675 net counts in a window where 54 were fitted. Cs-137 at four times the background, with
energies 30 keV low, was `no_excess` at a p-value of 4e-140.

## Causes

The screening passed 16 sources to the fit, and ranked U-233 34th. The fit test sums over all bins, and beside a strong source the background's level and error are free enough to absorb a line.
`no_excess` was tested before `poor_fit`.

## Fix

A harmless answer is computed again with every source, alone and beside the best harmless one. `residuals.py` tests windows of 1 to 16 bins for an excess, for a harmless answer and for
`no_excess`. The latter also needs the fit test, and no excess in the channels outside the bins.

## What failed

- Fitting every source with its two best variants gave only `unknown` for U-233: its right shield was the screening's fifth or sixth. The six best-fitted threats now get 12 variants.
- Allowing a bin 10% of its neighbors refused bare Tc-99m at a resolution of 2.5%, by 134 standard deviations. A fifth of its narrow peak lay across a bin's edge.
- Allowing three times the nominal pile-up hid 675 counts at 1,001 keV beside I-131. Its level is now the lowest that any window supports.

## Cost

| | Before | After |
|---|---|---|
| CPU for a harmless class, three medians of 9 | 0.12 to 0.13 s | 0.36 to 0.42 s |
| CPU for a threat | 0.12 to 0.14 s | 0.12 to 0.14 s |
| Held-out spectra, right of 460: 20 cps, 3.5 cps, and each in rain (seed 6400000) | 259, 245, 185, 56 | 258, 243, 183, 56 |
| Called harmless of 520: the threat is 50%, 30% and 15% of the excess | 0, 2, 13 | 0, 2, 12 |
| Simulated files of 100 to 2,000 cps for 300 s (seed 6460000): harmless sources with their class, of 66 | 51 | 50 |
| The same in 10 cps of rain, of 34 | 20 | 15 |
| The same with a threat of 0.3% to 3%, called harmless, of 80 | 38 | 34 |
| The same for threats alone, called harmless, of 128 | 0 | 0 |

Of the 52 public files, only U-233 changes, to `special`. The second report's spectrum was not available, so its test adds a line of that size to a simulated patient.

## Test

`tests/spectra/test_public_spectra.py` has U-233. `tests/spectra/test_classifier.py` has the line beside a patient, and three spectra that are no background.
