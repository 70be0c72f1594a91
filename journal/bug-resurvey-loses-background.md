# A source that arrived or left as resurveyed detectors restarted was misjudged

**Found by** an independent check of the operator's tools.

**How it showed.** After all heights were corrected by 10 cm, a 5 cps source that arrived at the restart became
background, under `clear`. After 12 positions were corrected by 20 cm, one that left at the restart stayed in alarm.

**Cause.** Every new slot learned its level from its first 56 readings, less the excess of each standing source,
without a test that the source still stood. Any change of height had a scatter of 10%, which hid the rise.

**Fix.** `engine/succession.py` continues the background through a move of up to 0.5 m, with a variance that grows with the
move. After a larger one, `engine/new_slots.py` marginalizes the scatter, and ends a source that the new slots lack.

**What failed.** With all detectors relearning, the test of a wrong ending reopened the departed source after 64 s.
With a threshold of 10 nats, 7 of 80 target sources that arrived during a move of 3 m were not listed; the weakest had 6.5.
An incident that ends this way had the time of its last estimate as `last_seen_s`; it now has that of the restart.
Continuing up to 2.6 m: an independent check moved four adjacent detectors by 2 m to mounts that add 20%, and they alarmed.

**Cost.** Sites of 49 detectors, seeds from 3400000 on. After a move of 3 m, noise lists an item at 0 of 80 sites with unchanged levels, and at 2 of 80 with 5%.
A first shower that rises during a small move gave a false alarm at 1 of 36 sites, against 0 before.

**Tests.** `tests/engine/test_rollout.py` and `tests/engine/test_transfer_state.py`.
