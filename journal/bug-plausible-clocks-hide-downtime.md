# Clocks that resume after the log's end hide the downtime

**Found by** the work on bug-restart-with-clocks-behind.md, as the case that it left open.

**Symptom.** Nodes and detectors lose power for 112 s, and all node clocks resume 110 s behind. The `evidence_gap` is too short or
missing, and readings are dated early.

**Cause.** Only a desk's wall clock contradicted the nodes, and it could be the wrong one.

**Fix.** The earlier entry said that a right desk cannot be told from a wrong one. That overlooked its monotonic clock: each
confirmed report implies the log time, so a running desk keeps it as a running detector does. Its polls in an outage carry that
time. The leader starts at the earlier of the desk's two clocks, so a jump of one, or a correction that a `resume` has lost, moves nothing.

**No fix** if every desk restarts too. Then "112 s down, nodes 110 s behind" and "2 s down, desks 110 s ahead" give every process
the same disk, clocks and messages.

**Cost.** 1 B in each poll, and 5 B in an outage. Older nodes ignore the field.

**Test.** `test_a_restart_of_nodes_and_detectors_with_plausible_clocks_*` in `tests/region/test_region_time.py`; the case in which
both desks restart is expected to fail.
