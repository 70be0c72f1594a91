# A follower never caught up after its diverged log was replaced

**Symptom.** Seeds 3 and 78 of `simulate` failed at 52628d7d: one node rejected every append for 300 s, and the leader sent no repair.

**Cause.** After a `resume`, a follower acknowledged the prefix that it shared with the new leader, through entry 41. Entry 42 conflicted with one that it had committed, so it
asked for a snapshot. The leader had applied only through 40, and installing that snapshot dropped 41. The leader fills a gap only above the follower's match index, which was still 41.

**Fix.** A rejection that names entries at or below the match index lowers that index. That is always safe, as the commit index never falls. A rejection that is merely late costs one repeated repair.
Resetting the index when the snapshot is requested would not do, because a reordered acknowledgement could raise it again.

**Test.** `tests/consensus/test_stream.py`.
