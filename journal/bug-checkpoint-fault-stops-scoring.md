# An engine fault that the checkpoint causes stops scoring (open)

**Found by** the developer of [the fix for repeating faults](bug-repeating-engine-fault.md). No real state is known to cause one, so the tests inject it.

**How it showed.** The engine raises on loading the newest checkpoint's full or compact state, and all nodes restart. The region stays at
`scoring_fault`, and a source of 20 cps has no alarm. The region is never `clear`, and the source alarms once the fault is removed.

**Cause.** Every rebuild and every skip in `Scorer` starts from that checkpoint, and each later checkpoint carries its states over.

**What failed.** A skip that falls back to an empty state alarms on a later source. But it fails the test in which a source comes and goes
while that engine calibrates, and it would learn a standing source as background. A fallback to the calibration file or to an older
checkpoint was not tried.

**Tests.** In `tests/region/test_scoring_fault.py`, `test_a_source_alarms_although_the_stored_checkpoint_always_raises` is an expected
failure. A fix must also pass `test_a_checkpoint_that_always_raises_withholds_clear_and_loses_no_source`.
