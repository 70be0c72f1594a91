# A seed's frames depended on the garbage collector

**Symptom.** `test_seed_replays_exactly_in_another_process` failed now and then after other tests, and never alone.

**Cause.** The monitors of a region share their tables through a weak cache. After a power cut of all nodes, the tables lived on only until the collector freed the dead replicas. If it had, a
restarted node built them again, and the simulation charged it CPU time for that. Hash seeds, heap layout and BLAS threads were tried first, and changed nothing. A forced collection before each start changed seed 1's digest.

**Fix.** The simulated cluster keeps one monitor of each region, so the tables always exist. A simulated restart therefore never pays for them, as it already did not while another replica was alive.

**Test.** `test_a_run_does_not_depend_on_the_garbage_collector`.
