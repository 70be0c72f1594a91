# The CPU time of the scene and of the paths

## Problem

With [the scene](scene-fit.md), a `working-port` seed (4 regions of 140 slots, 20 minutes) took 126 to 142 CPU-s, against 35 at 0.4.0 on the same loaded machine. No gate could be
measured at that cost, and nodes with an eighth of a core [fell behind for good](scoring-backlog.md). Two seeds were sampled with py-spy.

| Share | Where |
|---|---|
| 39% | 10,000 fits of the scene, at 6 ms each. The mean one has 3 components, 31 bins and 141 slots. |
| 20% | The rest of the scene: peaks, births, windows, and the grids of the estimates |
| 15% | Paths, and the sums of their passages |
| 20% | The classifier, the change test and the smoother |

Two expectations were wrong. Ended stays, which are never folded, are under a fifth of the components, and dating the changes was 11% and not half. The
`false-alarm` seeds do not run the scene at all: in 150,000 region-seconds of one it had no window. There, the test for removals took 28%, and the search for pulses 8 to 14%.

## The limit

A fit held the information between all steps of each slot, 31 x 31 x 141 values or 1.1 MB, and passed over it once to copy it and twice for each component. But the information of a
random walk is semiseparable, and each component only subtracts one outer product. So a product with it costs bins x (2 + components) for each slot. With that, the mean fit has about
2 million multiply-adds, or 0.1 ms at the 20 a nanosecond that BLAS reaches here. It makes about 150 calls of Python, NumPy and kernels, at 2 to 5 µs each on the loaded machine.
So the interpreter's limit is about 0.5 ms, and it is the one that binds.

## Changes

All times are from a machine with a load of 25 to 30 on 32 hyperthreads, one run each, so they differ by up to a fifth between runs. The seed is 5000001.

| Change | Gain by itself | Decisions |
|---|---|---|
| The information stays in factors. Signatures, linearization and dating are kernels, and a fit is dated only if its score is read. | 28 recorded fits: 6.7 to 1.7 ms. The fits of the seed: 60 to 17 s. | The scores agree to 0.0001 nats. |
| An estimate's grid uses the nearest 48 slots, and freezes distant components. Only peaks that can reach the threshold are marginalized. | With the row above, the seed takes 90 s. | Radii differ slightly. |
| A path's own terms are orthogonalized with the slots as the last axis, its spline basis is sparse, and its signature and the passages' sums are kernels. | The seed takes 64 s. The paths' share falls from 12.5% to 7.2%. | The same |
| The removal test multiplies by one decay for each attenuation. | It was 8% of a quiet week. Not timed again. | The same |
| Reviews are a quarter of the newest source's age apart, and not a sixth. An old unexplained rise no longer forces one every 4 s. A source that no rival comes near is revised at three times its age. | 736 to 603 reviews, but as many fits: busy regions spend their whole budget. | They change. |
| A source under 8 s old is revised once, a lead of 7 nats needs no fresh revision, and the burst of fits is 2,000. Not measured apart. | Among eight that arrive together, three alarm after 14 s, and not after 18 to 155 s. | They change. |
| The priors of a level and of a path are kernels. | They were 2.3% of the busiest nodes, and 3.2% of the seed. Not timed again. | The same |

On an idle machine (AMD EPYC), the fresh seed 5040000 on `grid` was then run alternately, three times each. The engine took 90.3, 100.9 and 93.8 s at 8c2ad53, and 55.3, 55.3 and 52.8 s
at 3c8b268: 0.59 of the time. All 8 threats alarmed in time in both. That includes other changes between those commits, and the larger burst of fits. **The aim, the cost of 0.4.0, is missed:**
on the loaded machine that seed takes 75 s, against 35 s at 0.4.0 (one run each). The scene is 35% of it, and the moving sources 28%.

## What stands in the way

[A later change](scene-search-cpu.md) reduced the number of fits.

The profile is flat now: no line has 4%. Of a seed, the scene is 35 to 40%, the moving sources 13 to 28%, the classifier 9 to 12% and the change test 8 to 11%. By `perf`, the interpreter and NumPy's
own loops take two thirds of the time, and compiled kernels and BLAS a fifth. The next factor of 2 needs fewer fits or a search that is compiled as a whole:

- Of 680 reviews in one seed, 3 changed a track. Of 166 repeated revisions of tracked sources, 3 changed the scene. Nothing cheaper than the revision predicts which.
- A birth is fitted if 1.2 times its linearized gain could win. For a strong source that lets every rival through.
- A component is an immutable Python object, and a move builds several. One kernel for a whole `fit_scene` would save at most the calls: about 0.5 of 1.5 ms.

## Not built

- Folding ended stays into the window. They are frozen like any distant component, and are revised in 3% of the time.
- Keeping an old source's grid between reviews (6% of the seed). Its estimate would depend on state that no checkpoint holds.
- Single precision. A strong source cancels all but 0.001 of its slots' information.

## The compact state

A compact state held each moving source's passage for each page: 4.7 to 22 kB of 11 to 33 kB in four regions of a working port. The bins of that state are merged, so a track's
consecutive passages within one bin are now joined, and rounded to 0.4 of the counting error. The states are 8.7, 7.6, 7.4 and 15.9 kB, from 12.7, 11.2, 11.6 and 32.8.
The rest is the sums (1.6 kB), the prior (1.1), the tracks (0.7 to 3.1) and the passages (1.4 to 6.2). Subtracting the passages from the sums, and lowering the exposures by their errors,
would remove the last. It was not built: a late reading makes the history sum that bin again from the archive, and the moving source would then be unexplained.
