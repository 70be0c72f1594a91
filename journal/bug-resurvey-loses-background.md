# A source that arrived or left as resurveyed detectors restarted was misjudged

**Found by** an independent tester of the operator's tools.

**How it showed.** After all heights were corrected by 10 cm, a 5 cps source that arrived at the restart became
background, under `clear`. After 12 positions were corrected by 20 cm, one that left at the restart stayed in alarm.

**Cause.** Every new slot learned its level from its first 56 readings, less the excess of each standing source,
without a test that the source still stood. Any change of height had a scatter of 10%, which hid the rise.

**Fix.** `engine/succession.py` continues the background through a small move, with a variance that grows with the
move. After a larger one, `engine/new_slots.py` marginalizes the scatter, and ends a source that the new slots lack.

**What failed.** With all detectors relearning, the test of a wrong ending reopened the departed source after 64 s.

**Cost.** In 6 seeds for each case, from 3370000 on: after a real move of 12 detectors by 2 m that changes their levels
by 5%, 1 run is `clear` after 1,100 s, against 6 before. A shower that rises during a small move gives a false alarm in 7
of 36 runs, against 5 before.

**Tests.** `tests/engine/test_rollout.py` and `tests/engine/test_transfer_state.py`.
