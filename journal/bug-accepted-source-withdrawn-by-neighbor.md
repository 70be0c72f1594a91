# A neighbor took an accepted source for one that had left

**Found by** the `operator` campaign, seed 2000008.

**How it showed.** A border source had a second id after its acceptance was revoked.

**Cause.** An acceptance removes the source from its region's reports. To the neighbor that looked like an
ending, which it accepts on weak evidence. It then found the source anew.

**Fix.** `Incidents.is_withdrawn` is false for a source that this region or a neighbor has accepted.

**Cost.** None measured.

**Test.** `test_a_neighbors_incident_is_not_withdrawn_by_its_acceptance`.
