# The isotope class

## Problem

Gross counts cannot tell a patient from a threat. A class from a spectrum must be safe first: industrial or special may be called medical or NORM in
at most 1% of trials, over all looks, with rain, mixtures and unlisted nuclides. The aim was the right class in 90% of trials within 30 s at 20 cps and 600 s at 3.5 cps.

## Data

No spectrum is in the project, and no template is fitted to one. 47 public spectra (RadiaCode measurements from `ckuethe/radiacode-tools`, simulations from
`sandialabs/InterSpec`) were split by a hash of their names before any was opened: 24 for development and 23 held out. The development part did shape the *model*:
which physics it has, and how wide its errors are. Two held-out thorium spectra were later looked at, after a report of wrong answers (below), so they are no longer independent.
`docs/isotopes.md` has the figures.

## Design

Bayesian model comparison over single sources and pairs, in two stages: a Gaussian screening of about 70,000 templates with one shared covariance, then
about 150 Gauss-Newton fits with a negative binomial likelihood. One answer takes 0.13 s on one core. A trained network was not tried: its weights would be a data
file that nobody can review, and it has no fit test.

| Step, on the 24 development spectra at full counts | Right |
|---|---|
| First model: two-stream transport, five components with free weights, independent errors per bin | 13 |
| Correlated errors of the continuum, calibration offsets, a fixed pile-up term | 12 |
| Pile-up with its own fitted scale | 14 |
| Screening anchored to the total; a narrower prior on a second source's share; a flat tail in the response | 22 |
| Wings on the peaks; no unlisted lines under 90 keV; the masking weight that falls with time | 23 |
| Electron escape, partly absorbed annihilation photons, thorium as a metal | 24 |

What went wrong on the way:

- **A second source absorbs any model error.** F-18 and Cs-137 became "with Pu-239". I first blamed the continuum's shape and added correlated errors, which did not help. The cause was
  pile-up above the last peak: 0.2% of the counts, in bins where the model had none.
- **The screening chose nonsense at high counts.** With errors in proportion to the data, an amplitude near zero is cheap (Peelle's puzzle). One more pseudo-bin, the total, fixed it.
- **Thorium was called special or industrial** in two long measurements. A pair is now also fitted with errors 2.5 times as wide, and the two posteriors are averaged. Both spectra
  are now unknown, with Th-232 as the likeliest nuclide. Th-228 is no longer industrial but unknown, since it is most of natural thorium's spectrum.
- **Tighter priors gain nothing at low counts.** Halving the errors of shape, scatter and background level gave 70 right of 96 harmless trials against 71, and 8 dangerous of 130 against 7.
  Counting statistics set the limit, so the wide priors stay, for other detectors.

## Safety against speed

The two targets conflict for harmless sources. A shielded threat adds a smooth continuum, and so does a patient's body or a truck's load. Bare F-18 beside shielded
Am-241 *is*, within the counts of 30 s, F-18 in a patient. Development spectra, four detectors, last look only, both rates:

| Weight on masked threats, and threshold | Harmless sources right | Dangerous: threat is 50% of the excess | 30% | Threat in rain |
|---|---|---|---|---|
| 1, 0.9 | 71/96 | 7/130 | 21/78 | 8/78 |
| 4, 0.9 | 62/96 | 4/130 | 13/78 | 6/78 |
| 10, 0.8 | 65/96 | 3/130 | 14/78 | 6/78 |
| 10, 0.9 | 46/96 | 1/130 | 10/78 | 2/78 |

No threat that stood alone was called harmless at any setting. A constant weight of 10 still gave 4 of 96 over all looks at 20 cps, and kept long measurements of K-40 and Ra-226 unknown. The weight is now
5 + 25 × (30 / significance)², like the boundary of a group sequential test, and twice that beside radon. That gave 1 of 256 over all looks, and 22 of 64 harmless sources right at 30 s.
The safe side was chosen: until the class is certain, the card says unknown and names the likeliest nuclide.

### A second look at the boundary

All 47 spectra, four detectors, 32 bins, the final classifier, and seeds 5310000 and 5311000. The posteriors were stored once, and each rule was then applied to the same trials.
A dangerous trial counts at any look.

| Masking weight | Harmless right: 20 cps at 30 s, of 72 | 3.5 cps at 600 s, of 72 | Dangerous at 20 cps: threat is 50% of the excess, of 290 | 30%, of 290 |
|---|---|---|---|---|
| **5 + 25 × (30 / significance)², in use** | 21 | 12 | 0 | 3 |
| 5 + 15 × the same | 23 | 15 | 2 | 3 |
| 5 + 8 × the same | 32 | 22 | 4 | 9 |
| 10 | 36 | 26 | 4 | 15 |
| 5 | 49 | 39 | 9 | 35 |
| 1, the plain posterior | 59 | 49 | 31 | 79 |

The rule in use is at the limit of 1% for a threat of 30%, and even the plain posterior misses 90%. Two other ideas gained nothing:

- A fixed threshold on the masked threats' probability, alone or scaled by the significance to the second or fourth power, lay on the same curve: 27 to 29 right for 4 dangerous at 50%.
- 64 and 128 bins gave 24 and 18 right at 20 cps, and 10 and 14 at 3.5 cps. The 32 bins are not what is missing.

Time helps only up to a point. At 20 cps, 21, 37, 49, 66, 69 and 70 of 108 trials were right after 30, 60, 90, 300, 600 and 900 s (seeds 5312000 and 5313000). Of the 38 that remain, 12 are radium, which a file
cannot tell from rain; 11 are K-40, beside which Co-60 is not excluded; and 13 are thorium, beside which uranium or plutonium is not. There the model's error sets the limit, and no longer the counts.

## What the held-out part found

The first run on it had two faults that the development part had not shown. Both were fixed afterwards, and measured again on new seeds but the same spectra.

| Threat called harmless | First run | Fix | After |
|---|---|---|---|
| In rain, at 3.5 cps | 20 of 156 | Rain of several times the source's counts leaves it a share that no prior covers. An excess that may be mostly rain is now unknown. | 0 of 130 |
| U-235 removed from the library, at 20 cps | 7 of 156 | It was called medical. I guessed Ga-67, without confirming that, and gave the rarer medical nuclides a third of their prior. | 1 of 130 |

## On a live site

- **Pull, not push.** Spectra from every detector each second would multiply the mesh's traffic. A query for the sum since the onset is idempotent, so the transport needs no state and no retries of its own.
- **A burst of eight queries lost some** when they shared a relay, which holds four. The desk now sends one a second.
- **One query in 5 s added 18 B/s** to the busiest link, not the 15 that I had computed without frames. It is now one in 7 s.
- **Only one desk asks.** The result is a record, which the other desk copies; that one takes over if records stop.
- **A harmless class must not outlive its source.** A rise or a return restarts the measurement, and withdraws the class first. If the excess is much more than the incident's strength explains,
  rain or a neighbor may dominate the spectrum, and a harmless class is withheld.
- **A known source does not sound on `unknown`** for too few counts. A passing truck is nearly always unknown, so its lane would sound at every visit.

## Next

- A site's crystals are known, and their gain could be read from the K-40 line of their own backgrounds. Fixing both would remove much of the doubt between K-40 and Co-60 in 32 bins.
- A distant detector's spectrum would measure the rain, so that it could be subtracted.
