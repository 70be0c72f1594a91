# The engine added empty disturbances without end

**Found by** the independent check of the engine.

**How it showed.** From 41,743 s of one slowly growing source on, each site second added 12 changes and took
longer than the last. `replay` had not ended after 9 CPU-minutes. There was no exception, so no `scoring_fault`.

**Cause.** An overdue rise is accepted as a disturbance, whose variance comes from the detectors beyond 2 sigmas.
This rise had 1.9 sigmas at most. The variance was 0, the fit stayed as it was, and the review accepted the same peak again.

**Fix.** A disturbance must at least halve the information on its peak. If the measured steps do not give that
variance, the peak's own template does, and if that fails too, nothing is accepted. So the changes of one peak are bounded
by the logarithm of its statistic.

**What failed.** Nothing. A limit on the number of changes was not built: the review would still have run 12 fits a
second. 72 broad rises of 0.5 to 0.7 cps did not reproduce the livelock, so the test sets the steps itself.

**Cost.** None measured.

**Test.** `tests/engine/test_disturbances.py`.
