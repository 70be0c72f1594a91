# Screening the scan

## Problem

The dense scan correlates every 10 m cell with every detector, for each window and second. One
window of a region with its halo takes about 300 us, and there are 14 windows. Almost all of that
work confirms that nothing is there.

## Options

**Coarse to fine.** Test 20 m cells and the detectors' own positions, on the 12 nearest detectors,
and only next to a detector that is 1.5 sigma high. The trigger lies well below the alarm level, and
the full test then searches finely around it.

**Bounds.** Group the cells by their nearest detector. By the Cauchy-Schwarz inequality, no cell's z
value exceeds the root of the sum of its detectors' positive squared z values. Skip a group whose
bound is below the trigger. This loses nothing against the same cells and taps.

`python experiments/bound_screening.py 7102` runs both on the same 6,000 Poisson windows of the
largest region of a 20,000-detector site. Times are CPU microseconds per window, the range of three
alternating runs on a busy machine. "Raised" has every detector one sigma high, as an untracked
shower would. "Missed" counts the source windows with a dense z value of 5.5 to 7 (about a suspicion
to an alarm) in which the screen stayed below its trigger of 4.9.

| Method | Grid: quiet | raised | missed of 614 | mean z lost | Harbor: quiet | raised | missed of 513 |
|---|---|---|---|---|---|---|---|
| Dense | 316 to 318 | 321 | 0 | 0 | 267 to 278 | 287 | 0 |
| Coarse, seeded (default) | 2.9 to 3.0 | 12.0 | 5 | 0.23 | 2.6 to 2.7 | 11.1 | 4 |
| Fine, all taps, bound | 344 to 346 | 347 | 0 | 0 | 303 to 310 | 309 | 0 |
| Fine, 12 taps, bound | 3.6 | 25.6 | 0 | 0.03 | 4.0 to 4.1 | 22.9 | 2 |
| Coarse, 12 taps, bound | 3.2 | 10.1 | 5 | 0.23 | 3.4 to 3.5 | 9.7 | 4 |
| Coarse, 6 taps, bound | 2.1 | 3.5 | 9 | 0.28 | 2.2 | 3.6 | 25 |

## What each change gains by itself

* The exact bound is useless. Over 190 detectors the chi-square sum is near 95, far above 4.9
  squared, so nothing is ever skipped. Cutting the response to 12 taps is what makes any bound work,
  and it costs only 0.03 sigma.
* On the same coarse cells, the 1.5 sigma seed misses exactly as many windows as the lossless bound,
  and is 10 to 25% faster on quiet ones. All of the default's loss comes from the coarse cells.
* Fine cells with a bound remove most of that loss for 20 to 50% more time when quiet, and twice the
  time when raised. I had expected the bound to lose by much more.

## Choice

Coarse to fine stays. Its misses are under 1% of single windows, and a source is tested again in the
neighbouring windows and in the next second. Quiet windows are nearly all of the work, and the
coarse table is a third of the size, which matters when 600 replicas share one cache. If
`gammamesh evaluate screening`, which compares whole incidents with the dense scan, ever shows late
alarms, fine cells with the bound are the cheapest repair.

## The seed at 2 sigmas

The engine now seeds at 2 sigmas and triggers at 4.8. On the same windows the default takes 1.3 to 2.0 us when quiet (grid)
against 3.1 to 3.3 for the bound on the same cells, and both miss 2 of 614. On `harbor` it misses 2 of 513 and the bound 1.
