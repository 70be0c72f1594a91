# A source that parks beyond a stopped region's border gets a second id (open)

- **Found by:** an independent tester of the fix that keeps a new source from taking a silent neighbor's id.
- **Symptom:** The desk lists two incidents for one source, on 1 of 3 clusters. In the engine, 17 of 24 cases show it, and 4 without that fix.
- **Cause:** `_may_stand_elsewhere` refuses the continuation, and the new track never moves, so `is_on_course` never applies.
- **Fix:** None. The guard stays: without it, a standing source's incident vanishes from the desk, which is worse.
- **Test:** `tests/engine/test_parked_beyond_border.py`, an expected failure.
