# A clock correction moved an open incident into the past

**Found by** applying the decisions of bug-restated-alarm-after-correction.md to a desk's incidents.

**How it showed.** A source arrived at 3660 s. All node clocks then jumped 900 s ahead and were corrected. The incident's `first_s`
became 2760 s for good, and -5340 s after a jump of 9,000 s. Its `last_s` moved too. The test of a known source's hours starts from `first_s`.

**Cause.** A decision subtracts its correction from all its times, also from those before the jump.

**Fix.** A sighting keeps its four longest evidence gaps. A time that precedes gaps as long as the correction keeps
the correction that it had. Clocks that jump back leave no gap,
so `first_s` follows them, and now returns when that correction is undone.

**Rejected.** Always keeping the times as first published: those of an alarm from after the jump are the wrong ones.

**A regression of the first version**, found by an independent check: any longer gap counted, so an ordinary outage kept a wrong time.
A jump during an outage is therefore not undone, and an outage within 4 s of the correction's length is mistaken for one.

**Cost.** Stored sightings gain two optional fields. Those that are already misdated stay so.

**Tests.** `tests/desk/test_redating.py`, and `test_an_incident_keeps_its_times_*` in `tests/region/test_corrected_time.py`.
