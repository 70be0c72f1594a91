# Where to suggest more detectors

## Problem

`gammamesh coverage --add N` must rank about 300,000 cells of a city, N times. The exact gain of one
cell takes a coverage computation.

## Options

Covered area gained by 20 detectors on a site of 1,000, in percentage points; mean of 2 seeds
(`python experiments/coverage_suggestions.py`). The deficit is a sigmoid of the weakest strength.

| Ranking | grid | harbor | CPU s |
|---|---|---|---|
| Largest deficit around the cell | 2.71 | 1.27 | 0.07 |
| The same, regions ranked by measured gain | 3.48 | 2.07 | 0.15 |
| **Deficit that a 40% lower weakest strength would remove** | 3.80 | 2.77 | 0.08 |
| The same, regions ranked by measured gain | 3.82 | 2.76 | 0.15 |

The worst place is the wrong answer: one detector in a blind area covers almost nothing, because an
alarm needs corroboration. The gain is where a wide area is just short of the target.

I first built a shortlist that was verified by exact computation in a window around each cell. With 6
cells a region it gained 3.75 and 2.72 points in 0.4 s, and with every separate cell 3.65 and 2.65
in 11 s. Verification gained nothing, probably because each window has its own cell grid, which adds
noise, and because greedy selection on the exact deficit is not optimal either. It was removed. The
reported `gain_m2` is still exact, from the maps after each addition.

## Sparse sites

On 80 masts 90 m apart, where every cell is blind, `--add 5` gave one position four times, and its first detector gained nothing. The
sigmoid is saturated there, so the score led to the middle of four masts, and then to the only cells that were nearly visible.

| Rule | Covered area of each of 5 detectors (m2) |
|---|---|
| The best score | 0, 1,618, 202, 506, 202; four at one position |
| At least a quarter of a spacing from every detector; if the best score covers nothing, the exact best of one cell for each distance from the detectors | 607, 910, 1,011, 809, 1,618 |

On the sites above, the two give the same gain: 4.12 and 4.13 points on `grid`, and 3.46 on `harbor`.
