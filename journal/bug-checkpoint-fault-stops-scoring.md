# An engine fault that the checkpoint causes stops scoring

**Found by** the work on [the fix for repeating faults](bug-repeating-engine-fault.md). No real state is known to cause one, so the tests inject it.

**How it showed.** The engine raises on loading the newest checkpoint's full or compact state, and all nodes restart. The region stays at
`scoring_fault`, and a source of 20 cps has no alarm. The region is never `clear`, and the source alarms once the fault is removed.

**Cause.** Every rebuild and every skip in `Scorer` starts from that checkpoint, and each later checkpoint carries its states over.

**What failed.** A skip that falls back to an empty state alarms on a later source. But it fails the test in which a source comes and goes
while that engine calibrates, and it would learn a standing source as background. 
**Fix.** Each checkpoint carries the compact state of the one before it, about 2 kB, with the decisions since. From the third failure on, a state
that cannot be loaded is replaced by that one, provided that it loads and the archive holds its sequel. The replay then scores every second.
The calibration file would need the whole archive, which expires. My first version put the earlier decisions in front of a list whose length marked
the new ones, so the leader logged decision 3 twice; the simulation's P2 check caught it, and new decisions are now selected by sequence.

**Not fixed.** A fault that both states cause still stops scoring, with the region `undecided`. The neighbors' readings since the older state are lost to the replay.

**Tests.** In `tests/region/test_scoring_fault.py`: `test_a_source_alarms_although_the_stored_checkpoint_always_raises`, `test_the_previous_checkpoint_*`, and
for both states `test_a_checkpoint_that_always_raises_withholds_clear_and_loses_no_source`.
