# A restart alarmed again on a departed source, under a new id

**Found by** the work on the region package, in 1 of 16 simulated clusters. A check had seen one such `past_source` ghost after all nodes restarted.

**How it showed.** A 40 cps source alarmed and left. Five minutes later all nodes restarted, and the same leader published that visit again under a
new id, into which it then merged a later incident.

**Cause.** A leader's checkpoint keeps the previous engine state if a decision is uncommitted at that moment. Of the decisions since that state, it stored only the
acceptances and the last. A restart replayed the readings of the visit without the decisions that had listed and ended it.

**Fix.** Such a checkpoint stores every decision since its engine state. The format is unchanged; the cost is their size on disk, until the next newer state.
The check before a split reads the same list, so it now sees those incidents too.

**Not changed.** A snapshot that is made while the sender's engine has a fault, or is being rebuilt, still has only the short list, to bound its radio time.
By the code, its receiver can repeat such an alarm if it leads within 15 minutes. That was not shown.

**Probably an earlier finding too.** In `gammamesh chaos a --seed 2000001 --nodes 27 --speed 2`, a past source got a second id after two restarts of its region.
Only the symptom matches: no rerun of that seed is recorded.

**Test.** `tests/region/test_older_engine_state.py`.
