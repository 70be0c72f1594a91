# A region stayed `undecided` where a source had left

**Found by** an independent check of the core: over 500 s after a 30 cps source had left, with no fault.
On the virtual clock, 2 of 8 seeds were still `undecided` after 500 s, and in reruns after 1,200 s. Release 2287582 clears in both.

**Causes.**
1. The test for companions keeps its result for 6 s. A result from just before the source's own track was added began a new
   suspicion, after that track had ended the first one.
2. A suspicion ends by a comparison of up to 40 minutes of counts with a baseline. While those counts include a source's stay,
   the detectors around it exclude nothing. An `unverified` excess ends by the same comparison.

**Fix.** For the first cause: a kept result is not used once there is a newer track.

**What failed.** For the second, the counts after the last ended change were compared too, once they spanned 10 minutes. An independent
check then found `clear` over a source in a container on 7 more of 180 sites, for up to 1,100 s. Using only changes within 2 spacings
restored 4 of them. It was undone, since a false `clear` is worse than a long `undecided`.

**Tests.** `tests/region/test_departed_source.py`. `test_a_suspicion_beside_a_source_ends_*` in `tests/engine/test_suspicions.py` is expected to fail.

**Fix.** A suspicion whose evidence has lapsed ends if a standing source arrived near it within its onset ([the scene](scene-fit.md)). The test now passes.
