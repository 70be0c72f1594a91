# `--replace NODE` kept the region key

**Found by** an independent check of the operator's tools.

**How it showed.** Every detector's tag key still derived from the revoked node's plan file. A forgery also needs a valid link key.

**Cause.** The region key had no generation.

**Fix.** Each replacement of a node starts a new region key. Nodes restart before detectors, so they accept the earlier keys until
`--detector-keys required`. A node tags witnesses with a new key only after a detector has used it: before that, a peer with the
earlier plan could not verify them, and would overlook a commit in its recovery.

**Result.** On real processes with 64 detectors, the archive lacked only the 8 s of the detectors' restart. After the second step, detectors
with valid link keys and the old tag keys got no count into the log in 30 s.

**Rejected.** Revoking in one step. The region would get no reading from a detector until that one restarts, and the restart would discard its backlog.

**Cost.** A replacement restarts all of the region's detectors, not at most 8, and its nodes twice. Until the second step, the old key
stays valid and a guessed count tag is right 2 times in 15.

**Tests.** `test_a_replaced_nodes_region_key_is_revoked` in `tests/planning/test_revision_command.py`, and `tests/protocol/mesh/test_key_rotation.py`.
