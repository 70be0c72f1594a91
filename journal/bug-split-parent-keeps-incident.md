# A split region kept an incident in the part that it had given away

**Found by** the independent check of the operator's tools, as a suspicion.

**How it showed.** The region stayed in alarm for 58 s after the new region had ended the incident.

**Cause.** The owner of a source was that of the nearest slot, which was the retired twin of the new region's.

**Fix.** Only active slots count.

**Cost.** None measured.

**Test.** `test_a_split_region_releases_an_incident_among_the_detectors_that_it_gave_away`.
