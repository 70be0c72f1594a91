# A region stayed `undecided` where a source had left

**Found by** an independent tester of the core: over 500 s after a 30 cps source had left, with no fault.
On the virtual clock, 2 of 8 seeds were still `undecided` after 500 s, and in reruns after 1,200 s. Release 2287582 clears in both.

**Causes.**
1. The test for companions keeps its result for 6 s. A result from just before the source's own track was added began a new
   suspicion, after that track had ended the first one.
2. A suspicion ends by a comparison of up to 40 minutes of counts with a baseline. While those counts include a source's stay,
   the detectors around it exclude nothing. An `unverified` excess ends by the same comparison.

**Fix.** A kept result is not used once there is a newer track. If the whole window shows no excess, the counts after the last
ended change are compared too, once they span 10 minutes. A shorter window could miss a source in a container.

**Cost.** One more comparison for each such test. A suspicion that has another cause still lasts 10 minutes after a departure.

**Tests.** `tests/region/test_departed_source.py`, and `test_a_suspicion_beside_a_source_ends_*` in `tests/engine/test_suspicions.py`.
