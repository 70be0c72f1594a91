# A restarted desk served an older sequence

**Found by** the project's review of a full disk.

**How it showed.** After a restart on a full disk, a reader without a cursor saw an earlier sequence.

**Cause.** Decisions are published from memory, and a start served the stored ones at once.

**Fix.** For 10 s after a start, reads wait until their regions are current. The first version also waited for each fsync,
which a test of slow writes caught.

For a region that stays unreachable, `published.bin` keeps the published position. It is overwritten in place, so it needs no free block,
and it outlasts a corrupt database. Until the desk is back there, or a quorum confirms a shorter log, the status is `undecided` at
that sequence, the decisions answer 503, and events start from it. A 503 for the status would hide the outage.

If the disk takes no write at all, the desk then has the state of one that never published them.

**Cost.** Reads in those 10 s may be delayed. Each batch of decisions adds an unsynced write of 8 B a region, and on a hung disk up to 0.3 s.

**Tests.** `tests/desk/test_current_values.py`:
`test_starting_desk_answers_once_it_has_the_regions_decisions`.
`test_a_restart_on_a_full_disk_serves_no_older_sequence_*` in `tests/desk/test_store.py`. For the lost directory, see
[partial-state.md](partial-state.md).
