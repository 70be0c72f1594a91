# Detectors that were moved during an alarm kept its source as background

**Found by** a second independent check of the operator's tools.

**How it showed.** 12 positions beside an 8 cps source in alarm were corrected. The source left, and an equal one
raised no alarm in 600 s.

**Cause.** A new slot took its raw rate as its level, and the source's change had no excess there. The removal
passed for an obstruction, and the return for that obstruction's departure.

**Fix.** `engine/new_slots.py` extends every change to the new slots: a source's by its estimate, and any other by the
predecessor's excess. The level is the rate less that excess. Beside a strong source, whose excess is less certain
than a background, it tends to the predecessor's level or the region's median.

**What failed.** The position is often `unverified` after the removal, because the level under a source was never
measured. A tight prior from the predecessor would close that, but was rejected without a run: a move that
changes the background would then alarm at the removal.

**Cost.** One more fit when slots are initialized.

**Test.** `test_detectors_that_learn_beside_a_source_find_the_next_one` in `tests/engine/test_rollout.py`.
