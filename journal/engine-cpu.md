# The engine's CPU time

Bounding the false alarms takes 20 simulated city-weeks. At 1.3 us a reading that was 90 core-hours, and scenarios with sources cost 1.2 to
2.6 times what they did at fcaf8eb. The aim: halve the time without changing a decision.

All timings here are from a 32-thread EPYC (Zen 5) at a load average of 20 to 80. The same run varied by 30% from one minute to the next.
So each comparison alternates old and new: kernels call by call on captured arguments, and scenarios every 500 simulated seconds.

## Where a quiet day went

A region of 140 slots does one step per 32 s page, in about 2.5 ms. The profile was flat:

| Part | Share |
|---|---|
| `run_filter`, `run_smoother` | 15% |
| Screen (`_find_trigger`, `_score_onsets`) | 9% |
| `_project_cells`, contrast kernels | 10% |
| Counter cleaning | 5% |
| About 600 small NumPy calls and the interpreter | 60% |

The roofline of the arithmetic is about 80 us a page: 25 bins x 140 slots x 400 operations in the filter and smoother, 1,600 cells x 16 taps x 8 modes,
and 155 screens of 140 slots, at 8 lanes. A step also touches 2 MB, twice the L2 cache, so it evicts the interpreter itself: a kernel takes 2.5
times as long in place as in a loop, and a trivial NumPy call 3 us. The number of calls and the bytes touched matter more than the arithmetic.

## Changes

| Change | Gain by itself |
|---|---|
| LLVM gave up on the smoother's main loop ("too many memory checks"). Raising that limit alone gained nothing: the checks were hoisted over the loop of bins, where rows do overlap, so they always failed. Both options together | `run_smoother` 2.2x |
| `FieldModel.modes` was in Fortran order, because `vstack` keeps that of a transposed matrix. Every loop over it was scalar | `run_filter` 1.4x, `_build_steps` and `_rank_priors` 2.2x |
| The screen skips a slot's cells if the squared z of their taps sum to less than the trigger (Cauchy and Schwarz, so exact) | `_find_trigger` 2.6x |
| Tables of 16-bit slots and 32-bit responses (410 to 150 kB), a constant tap count, and modes padded to 8 | `_project_cells` 2.2x |
| Bins are merged in one kernel, with the limits in place | 6.0% to 2.1% of the old time |

## What failed

* Folding the loops' tails into masked vectors: 0.67x to 0.98x.
* `glibc.malloc.hugetlb=1`, and higher trim and mmap thresholds: within the noise.
