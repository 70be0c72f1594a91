# A revision hung, or planned links beyond the radios' range

**Found by** an independent test of the operator's tools (OP4).

**How it showed.** After a band of detectors was retired, `plan --revise` ran for good, or exited 0 with uplinks of up to 681 m for radios that reach 150 m.

**Cause.** A group that reaches a node, but no other detector, got no head. Its detectors kept the initial parent 0, and the walk to the root looped if detector 0 was among them.

**Fix.** Each group without a head gets one at every node in its range. If no node is in range, as after `--center`, the revision is refused with the group's position.

**Test.** `test_a_group_that_reaches_only_a_node_gets_a_route_in_range`.
