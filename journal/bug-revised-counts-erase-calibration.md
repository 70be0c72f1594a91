# Counts of one detector erased its region's calibration

**Found by** a second independent check of the operator's tools.

**How it showed.** `plan --revise --counts` had the counts of one added detector. After a later resume with empty
disks, the region learned an alarmed 10 cps source as background and logged `clear`.

**Cause.** A region's calibration file was overwritten if any of its own detectors had counts.

**Fix.** `engine/calibration_merging.py` keeps the earlier level of each detector without counts. The
calibration that supplies more slots gives the time, weather and dispersion, and the other's levels get the
drift between the two. A revision also takes a wide table that has only some detectors' columns, as the manual said.

**What failed.** Nothing was tried first. Always taking the later state as the base was rejected, because
one detector measures neither a field nor a dispersion.

**Cost.** None in a running region.

**Test.** `test_counts_of_some_detectors_keep_the_calibration_of_the_others` in `tests/planning/test_revision_command.py`.
