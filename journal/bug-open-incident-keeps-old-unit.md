# Open incidents kept their unit after `reference_distance_m` changed

**Found** while fixing the audit of alarms from before such a revision.

**How it showed.** An incident whose estimate was final kept its number, beside new ones in another unit.

**Cause.** The engine's state did not record the unit of its strengths.

**Fix.** It does. A region converts its tracks, limits and acceptances when it loads a state of another unit, and publishes
each incident anew. An acceptance that is logged later has the unit of its incident's last citation.

**Not converted.** The desks' known sources and responses hold strengths without a unit, and so do the states of earlier
releases. `plan --revise` therefore refuses the change without `--force`, and says what to enter again.

**Tests.** `tests/engine/test_revised_unit.py`, and `test_a_new_unit_of_strength_needs_force`.
