# A snapshot at a lost log's applied index dropped its open segment

**Found by** the simulation: seed 11846, once an engine change had shifted its timing.

**How it showed.** After a `resume` and further lost disks, no node held entries 1 to 229, although one had them and both logs share them.

**Cause.** The store told the snapshot's keyframe from the old log's by its index. Both logs were at 237, so it ignored both.

**Fix.** The snapshot's keyframe is the write's last.

**Test.** `test_a_snapshot_keeps_the_shared_part_of_the_lost_logs_open_segment` in `tests/storage/test_archive.py`.
