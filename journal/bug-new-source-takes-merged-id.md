# A new source took an id that two other regions had merged

**Found by** an independent check of the core, on a cluster. The desk then showed two sources, 320 m apart, as one incident.

**Cause.** Reports omit merged sources, so a third region took the vanished id for a lost source, and continued it.

**Fix.** An untracked id that vanishes where another is still reported counts as merged. Only one decision names a merge, and a report may skip it.

In 1 of 3 reruns, the new source then took the surviving id, which its owner still listed. The likely cause, which a unit test shows: a parked
source is `is_moving` for 45 s without updates, and its reach grew with the age of that report. A listed source now reaches only 30 s of its reported speed.

**Tests.** `tests/engine/test_separate_identities.py`.
