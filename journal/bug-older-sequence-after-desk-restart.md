# A restarted desk served an older sequence

**Found by** the project's review of a full disk.

**How it showed.** After a restart on a full disk, a reader without a cursor saw an earlier sequence.

**Cause.** Decisions are published from memory, and a start served the stored ones at once.

**Fix.** For 10 s after a start, reads wait until their regions are current. If a region stays
unreachable, the older sequence is still served, as `undecided`: refusing for longer would hide the
outage. The first version also waited for each fsync, which a test of slow writes caught.

**Cost.** Reads in those 10 s may be delayed.

**Tests.** `tests/desk/test_current_values.py`:
`test_starting_desk_answers_once_it_has_the_regions_decisions`.
