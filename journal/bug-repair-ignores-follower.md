# Archive repair ignored a follower for an hour

**Found by** an independent check of the tools, once: after a `resume`, with four open incidents, a restored node
repaired 109 of 876 entries in 15 minutes. Its data was not kept, so the cause is inferred from the code and the test.

**Cause.** A peer's answer that it has no cited segment stood for an hour. A follower that has not yet applied the
current term, or is repairing too, gives that answer. Open incidents cite every segment, so all came from the
leader, at one frame in about 3 s.

**Fix.** Once another peer serves such a segment, that answer stands for only 60 s.

**Test.** `test_cited_segments_come_from_a_follower_*` in `tests/region/test_repair.py`.
