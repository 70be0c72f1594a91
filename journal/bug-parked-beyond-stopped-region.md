# A source that parks beyond a stopped region's border gets a second id (open)

- **Found by:** an independent check of the fix that keeps a new source from taking a silent neighbor's id.
- **Symptom:** The desk lists two incidents for one source, on 1 of 3 clusters. In the engine, 17 of 24 cases show it, and 4 without that fix.
- **Cause:** `_may_stand_elsewhere` refuses the continuation, and the new track never moves, so `is_on_course` never applies.
- **Fix:** None. The guard stays: without it, a standing source's incident vanishes from the desk, which is worse.
- **Tried:** Lifting the guard for a source that was seen for under 45 s passes this test. But a new source then takes a standing one's id
  (`test_a_new_source_does_not_take_the_id_of_a_stopped_neighbor`), so it was not kept.
- **Oracle:** The live region's detectors would have to exclude that the first source still stands beside the new one. With exact backgrounds and no scatter,
  the test's counts give 0.6 nats in the 12 s before the alarm, and 2.1 in 45 s. In 240 s they give 11, or 4 with a scatter of 12%. That omits the last metres of its path.
- **Test:** `tests/engine/test_parked_beyond_border.py`, an expected failure.
