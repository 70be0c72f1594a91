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

The steps were replayed in groups beside their parent commits on recorded seeds of `false-alarm`, `dry`, `weather-delay`, `removal`, `moving`, `strong`, `hotspot`
(with an outage and a backlog), `beside-hotspot` and `failover`. Every decision was the same, its numbers to 0.1%.
The sums in one kernel, the responses' exponential and the limits in one call had only the tests and the source-free recordings.

| Change | Gain by itself |
|---|---|
| LLVM gave up on the smoother's main loop ("too many memory checks"). `--vectorize-memory-check-threshold` raises that limit, and `--hoist-runtime-checks=false` keeps the checks from covering all bins at once, where rows do overlap | `run_smoother`: 0.98x with the first alone, 1.14x with the second alone, 2.1x with both. `drop_shadows` 1.27x from the second |
| `FieldModel.modes` was in Fortran order, because `vstack` keeps that of a transposed matrix. Every loop over it was scalar | `run_filter` 1.4x, `_build_steps` and `_rank_priors` 2.2x |
| The filter's update was vectorized but no faster: some 400 overlap checks a bin cost twice its arithmetic. It is now loops of few rows, and inputs that keep the whole excess scale nothing | `_absorb_bin` 3.0x, `_apply_inputs` with the renewal 2.6x, `run_filter` 1.5x |
| The screen skips a slot's cells if the squared z of their taps sum to less than the trigger (Cauchy and Schwarz, so exact) | `_find_trigger` 2.6x |
| Tables of 16-bit slots and 32-bit responses (410 to 150 kB), a constant tap count, and modes padded to 8 | `_project_cells` 2.2x |
| Bins are merged in one kernel, with the limits in place | from 6.0% to 2.1% of the old time |
| The rows above, without the filter's loops, on whole scenarios | a dry day 1.43x, with sources 1.0x to 1.5x |
| Verification finds each bin's earliest open deadline in one kernel, and does no array work while none is due. The classes' weights are kernels | a day with a shower 1.14x |
| `add_scatter` by rank-one updates instead of three LAPACK calls on 32 x 32. It now takes negative variances, so the change test's copy of it is gone | 78 to 9 us |
| Pairs of sources in a kernel, once for both orders | `_sum_pairs` 3.5x |
| `drop_shadows` skips its scalar loop for a window without a dip | 1.4x |
| The responses' exponential is NumPy's, which is vectorized | from 1.8% to 0.6% of a day |
| A fit is reused while its inputs are equal. A page with a known source fitted coarse, fine and coarse again: 26% of the fits of a busy city were repeats | 1.01x to 1.2x with sources, together with `add_scatter` |

## Result

The aim was missed. These compare whole commits, so they include the tests that the engine gained meanwhile (copied readings, absence, pairs,
attribution). One alternating run of one seed each, as the older commit's time over that of daae533:

| Scenario | 93ee892 | fcaf8eb |
|---|---|---|
| `false-alarm`, 18 hours with a shower | 1.32 (1.41 to 1.54 on four recordings at 65128d5) | 1.11 |
| `dry` | 1.33 | 0.77 |
| `moving` | 1.45 | 1.04 |
| `strong` | 1.20 | 0.89 |
| `beside-hotspot` | 1.21 | 0.51 |
| `removal` | 1.07 | 0.55 |

Two whole seeds of `false-alarm` took 228 and 295 CPU-s. `replay` of 4,000 detectors with 60 sources an hour took 74 and 88 CPU-s against 92 and 94 at
93ee892, side by side: 0.16 to 0.19 million readings a CPU-second under this load, far from the aim of 1 million. Without sources it took 19 to 21 against 20 to 21.
Its calibration threads contend for the interpreter lock: 4.2 CPU-s, against 1.5 on one core.

The kernels of a quiet page now take 450 us in a loop. In place they are a third of the time, and the interpreter and NumPy's calls the rest, in some
hundred functions of about 1% each. The next factor needs fewer calls from Python, such as one kernel for the whole of a page in which nothing happens.
With sources, the classifier's rivals and the fits of every retest dominate, so only fewer retests would help much, and that changes decisions.

OpenBLAS must have one thread. The command line sets that. A script without it used 54 CPU-minutes on 20 s of work, and had not finished.

## What failed

* Folding the loops' tails into masked vectors: 0.67x to 0.98x. Forcing the interleave count to 2: 0.88x to 1.09x, so it was dropped again.
* LLVM 15 read `--hoist-runtime-checks` as `-h`, printed its usage and ended the process. The options are set only for versions 20 to 22;
  15, 20 and 22 were run.
* Leaving the screen's bound early, and a vector loop for the limits' roots: 1.05x and 0.99x.
* Looping to `state.shape[1]`, so that LLVM could prove the rows apart: no gain.
* Loops of few rows in `run_smoother` too: 1.6x against 2.1x for the single loop.
* A blocked kernel for `project_templates`: 1.15x over BLAS, not worth its 25 lines. A Cholesky kernel for the fringe was slower than NumPy's (116 us against 85).
* Scoring each region for 500 s before the next, to keep its tables in the cache: 1.04x, and it would need a rollback whenever a neighbor alarms.
* `glibc.malloc.hugetlb=1`, and higher trim and mmap thresholds: within the noise.
* A moving source's decisions differed after the first step. I blamed the screen's bound, but the reference was an older commit, with another test for running totals.

## Not tried, because it changes decisions

* Keeping the filter's states of the old bins between pages. The learned variances move a little on every page, so the old states are not the same.
* Cleaning a page once for the screen and the review. The screen's copy ends a second earlier. It is 3% of a day.

## A second pass, with the scene

The aims were 2.7 times 0.4.0's rate in a quiet `replay`, and a night of the working port at 4 times the cost of the same night without sources, with no decision changed. **Both are missed.**
On an idle EPYC VM, alternating, three runs each, in CPU seconds. The port's rows are from `benchmarks/engine_cpu.py working-port`.

| | 4041f5f | 9523cb6 | Ratio of the medians | Without sources, at 9523cb6 |
|---|---|---|---|---|
| Seed 5040000 | 58.1, 61.4, 57.3 | 52.9, 54.4, 53.2 | 0.91 | 0.49 |
| Seed 5600201, 700 s | 14.5, 14.5, 13.1 | 12.9, 14.3, 12.4 | 0.89 | 0.35 |
| Seed 5600202 on `harbor`, 700 s | 36.0, 35.6, 36.3 | 36.8, 33.6, 34.0 | 0.94 | 0.83 |
| Quiet `replay` of 20,000 detectors, the whole command | 81.6, 80.9, 80.5 | 73.6, 76.5, 72.4 | 0.91 | |

Each change's gain comes from py-spy on a loaded Xeon, where one run varies by 15%. So each profile is scaled by the functions that did not change. The cells are percent of the old total, before and after.
*Busy* is the region of `slow_region.py`, *port* is seed 5600001, and *quiet* is 16 regions for 30 minutes.

| Change | Busy | Port | Quiet |
|---|---|---|---|
| One kernel forms each slot's information between all bins, and sums it with the weights of every pair of rain modes and of every component. Products take four terms in a pass. | 41.6 to 31.9 | 16.9 to 15.8 | |
| Templates of faults and groups have only their own slots. In rain, templates are projected on the slots' information and not on the parameters'. | 12.8 to 7.4 | 7.0 to 4.5 | |
| The search for a pair of sources has no branch, and its results are cached. | 8.2 to 2.9 | 1.1 to 0.7 | |
| A patch's signature is a kernel. A step and the timing priors make fewer NumPy calls. | 3.6 to 2.2 | 3.3 to 1.6 | |
| Masks and open levels take all changes in one matrix product. The passages' means are a kernel. | | 3.7 to 2.0 | 0.7 to 0.1 |
| The strength fit has no branch. | 0.8 to 0.7 | 1.1 to 0.8 | |
| The paths' proposal keeps its templates' peaks, and splits arrays by slices. | | 1.5 to 1.0 | |
| One kernel finds a silent or stalled counter, without arrays of run lengths. | | | 6.4 to 1.5 |
| The pulse filter has no exponential or division in its recursion. | | | 8.0 to 5.8 |
| A median without `np.median`'s overhead, and fewer calls in the projections and the calibration peaks | 1.1 to 0.5 | 2.5 to 1.7 | 8.4 to 4.5 |
| All | 100 to 77 | 100 to 91 | 100 to 88 |

A node no longer imports `scipy.special`, `fft`, `ndimage` or `spatial`, which saves 0.15 s and 11 MB. Its warm-up takes 0.42 s, from 0.61.

### A busy port amplifies rounding errors

Decisions and health agreed to 1e-9 on 17 recordings: quiet sites, rain, a hotspot, interacting and moving sources, the busy region, and one night of the port. On three of four other port seeds they drifted apart after some minutes:
183 decisions for 181, and 100 for 101. I first blamed the dating, which used to omit terms under 1e-6 of a sum and now omits none. That moves a score by up to 0.002 nats, and it does explain the first difference on seed 5600000.
But on 5600202, scores that differ by 0.0002 nats differ by 2 nats only 16 s later. The first decision that differs is at the start of that growth, in the fourth digit of a strength. **The unchanged code does the same between two processors:** 101 decisions on the EPYC and 99 on the Xeon,
and each machine repeats its own result. So a test on one seed of a busy port can flip on another machine, and only rates over many seeds compare two versions there. Followers adopt their leader's decisions, so replicas do not disagree.

### What stands in the way

- **No repeated work is left to cache.** I hashed the results of every function with over 0.3% of a port's time. Of the fits of the scene, 8% by time repeated an earlier result, which is 1% of the total, and no other function's repeats exceeded 1.5%, apart from revisions that return their input.
- **The port's cost is its number of fits.** One night of four regions has 8,800 fits of the scene, 1,800 of paths and 3,000 of the history, at 1 to 2 ms each on the loaded Xeon. Four times the night without sources would allow about 3,000 fits
  and nothing else. That needs other search rules, and so other decisions.
- **The quiet page is flat.** The filter and smoother are 8% of it, the counters' cleaning 7%, and no other function has over 3.2%.
- **A live node also tests stragglers.** At 2% loss, the tests of pages with a few late readings are 29% of a dry site's engine time, two thirds of it on followers. `replay` never runs them. Skipping them would change what a new leader finds.

### What failed in this pass

- Four products a pass, and BLAS for each bin, in the paths' kernels: 285 to 323 us and 359 to 361 us. Reverted.
- In a dry scene of three components, the single sum of the information is no faster than one for each (214 us, against 142 and the field's part). It gains only in rain and with many components.
- An interleave count of 1, on the new kernels: 0.9 to 1.06 times the speed. 512-bit vectors: no gain over that. Rows aligned to 64 bytes: 1.14 times, not worth padding every array.
- Scoring one region at a time, for the cache: 3.9 s against 3.9 and 4.2.
- `np.partition` in the kernels' median: three times as fast, but it compiles for 5.6 s longer, to save 1% of a short replay.
- `np.fft.rfft` was half as fast as SciPy's. It vectorizes over the rows in single precision only with a `norm` and an input that needs no padding.
- Deleting code. `vulture` finds nothing unused in the engine. The candidates `simultaneous`, `pairs` and `long_term_mixtures` all appear in these profiles, so removing one could change decisions. No coverage run was made.

## Compile time

A first start compiles for 83 s, over 30 of them in the counters' kernels. Numba optimizes a callee again in each caller, and compiles it again for each literal argument.
The cache is stamped with every module that a kernel's own imports, so most edits compile most kernels.

A stamp of only the bytecode, callees and global constants of each kernel cut a typical edit to a few seconds, and was withdrawn. It misses a named tuple that reaches
a kernel only as an argument: swapping two of its float fields would run old code. A slow start is better than a wrong result.
