# A hung disk silences a third of a region's detectors

**Found by** the independent check of the core.

**Symptom.** `fsync` never returns on one node. Its detectors stay with it. After 30 minutes it holds 60,000 readings and
drops all new ones, so a third of the region is silent and a source there raises no alarm.

**Cause.** A replica told the mesh that it serves whenever it knew a leader, although it applied, and so acknowledged, nothing.

**Fix.** It serves only while its disk completes writes (`Replica._run_consensus`). A commit that takes over 30 s is a storage
failure: the node goes silent, which also bounds its queues of unconfirmed writes, and reopens the file once the commit ends.
The 30 s pass in 30 waits, because a single timeout would also fire after every long pause of the process.

**Cost.** A disk that stalls once for over 30 s now costs its node a recovery.

**Tests.** `test_detectors_leave_a_node_whose_disk_hangs` in `tests/region/test_stalled_disk.py`, and
`tests/runtime/test_node_storage_failure.py`.
