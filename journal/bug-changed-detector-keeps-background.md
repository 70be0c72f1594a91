# A detector with another height or tube kept its background

**Found by** the first (height) and the second (efficiency) independent check of the operator's tools.

**How it showed.** Eight adjacent detectors got tubes of twice the size, as the site file declared, and raised a 17 cps
alarm with no source. A change of height alone did the same.

**Cause.** The planner kept the slot of a detector whose `efficiency` changed. A changed height got a new slot, but
the engine copied the level of any slot with the same id and horizontal position.

**Fix.** An efficiency that differs by over 1% is a move. A new slot inherits a level only from the slot that a split
transferred, with the same height and efficiency. So a detector that is retired and added again relearns too.

**What failed.** Scaling the level by the declared ratio was rejected without a run: an error of a tenth in a doubled
tube is 6 cps, above the target.

**Cost.** A corrected `efficiency` restarts that detector and its relays, and it relearns.

**Tests.** `test_a_changed_efficiency_gets_a_new_slot` in `tests/planning/test_detector_attributes.py`;
`test_a_declared_efficiency_raises_no_alarm` and `test_a_new_slot_at_the_same_position_inherits_only_in_a_split` in
`tests/engine/test_rollout.py`.
