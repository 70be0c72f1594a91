# A dead desk blocks a recovery

**Found by** the design of the witness recovery, and shown on real processes by the independent tester of the client record.

**Symptom.** One node is dead, a second restarts and a desk is down. The region reads `no_quorum` until the node or the desk returns,
and `resume` is refused.

**Why it cannot resume by itself.** Compare two runs. In one, B's disk is intact. In the other, A and B committed an alarm while C was cut
off, only the dead desk received it, and B was then rolled back by a disk snapshot. B, C, the mesh and the other desk hold the same
state in both, so a timeout would silently reverse a published alarm in the second. Only a counter that no rollback restores could tell
them apart. One in shared memory would cover a process restart but no reboot, and was not built.

**Fix.** The wait is now a log gap, which pages at once, names the node, and ends by `resume`. That also lets a new region start while a desk is
missing. The desk reconciles when it returns, as after any `resume`.

**Cost.** An operator has to act.

**Tests.** `test_a_region_that_lacks_a_node_and_a_desk_*` in `tests/region/test_log_gap.py`; the unattended case is expected to fail.
