# A resumed region learned an alarmed source as background

**Found by** a second independent check of the operator's tools.

**How it showed.** A region without a calibration file lost all its disks during a 10 cps alarm. After `resume` it
calibrated with the source, logged `clear`, and the desk ended the incident as `signal_lost`.

**Cause.** Only the desk still knew of the incident.

**Fix.** The desk sends the source of each such active incident to the region. If the region has no calibration and its
live counts began after the onset, it lists the circle as `unverified` until a survey accepts it. No `clear` is
logged, so the incident stays active.

**What failed.** Subtracting the desk's estimate from the new levels was rejected without a run: if the source has
left in the outage, that would alarm on nothing. The counts cannot decide, so the answer is a located `undecided`.

**Cost.** One new message, every 3 s while such an incident is active. A survey is needed even if the source has left.

**Tests.** `tests/region/test_lost_sources.py`, and `test_the_region_is_told_of_an_active_incident_that_it_has_lost` in
`tests/desk/test_lost_decisions.py`.
