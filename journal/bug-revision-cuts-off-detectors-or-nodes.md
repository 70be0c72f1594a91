# A split retired detectors, and a retirement left a node without links

**Found by** the independent check of the operator's tools, which fuzzed the planner.

**How it showed.** In 1,207 revisions of 250 sparse random sites, 12 splits retired up to five detectors that the site
file still listed, and 21 times a node had no detector link, so that it added no route for readings.

**Cause.** A group that reached a node but no other detector was in none of a split's parts. Nodes were relocated
only in a split.

**Fix.** Such a group stays with the old region. A node without a detector in range is relocated in any revision.
Both counts are now 0. Nothing else was tried.

**Cost.** A retirement can ask for a node to be moved.

**Test.** `test_splits_retire_no_detector_and_every_node_keeps_a_link_on_a_sparse_site` in `tests/planning/test_revision.py`.
