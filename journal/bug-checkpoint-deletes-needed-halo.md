# A checkpoint deleted halo readings that its engine state lacked

**Found by** an independent check of the core, in 1 of 14 real checkpoints. No wrong answer was shown from it.

**Cause.** A checkpoint keeps the previous engine state while a decision is uncommitted or the engine is being rebuilt.
It deleted the stored halo readings anyway, so a replay lacked 256 entries of them.

**Fix.** Such a checkpoint stores them again, while its engine state is at most 1,024 entries old. The format is unchanged.

**Test.** `test_a_checkpoint_with_an_older_engine_state_keeps_the_halo_readings` in `tests/region/test_halo_journal.py`.

## Readings of a queued write

**Found by** a later reading of that fix.

**Cause.** The journal read its earlier records back from the store, which shows only durable writes. A record that was still queued, as on a
slow disk or just after a neighbor's report, was in neither place. The checkpoint then deleted up to 16 entries of halo readings, and a deposed
leader replayed without them.

**Fix.** The journal reads the store once, and keeps its encoded records in memory until the checkpoint. That costs their size on disk.

**Test.** `test_the_halo_readings_of_a_queued_write_are_kept`, in the same file.
