# A restart lost the halo readings since the checkpoint

**Found by** the `failover` campaign, as an early or extra `clear` (seeds 2000017, 2000053 and 3550005).

**Cause.** A node replays up to 256 entries after its checkpoint, but halo readings were on no disk, and a neighbor keeps only 64 entries.
In 3550005 the lost readings moved a statistic from 9.02 to 9.00, at a threshold of 9 that release 2287582 does not have.

**Fix.** Each replica stores its halo readings every 16 entries, until the next checkpoint, and replays them with the log.
So does a deposed leader whose entries are overwritten. Nothing is added to a link.

**Wrong guesses.** That the readings would have to be replicated, and that the threshold's hysteresis was lost in the restart.

**Cost.** A table `halo`, and one row every 16 entries in a transaction that takes place anyway.
A node that is down for over 48 s still lacks some halo readings.

**Open, and not attempted.** A detector still loses its unacknowledged readings at a restart, with its next three counts, and its
oldest ones after 2 hours cut off. No expected failure shows that. `docs/reliability.md` lists both.

**Tests.** `tests/region/test_halo_journal.py`, and `test_an_absent_or_damaged_halo_table_*` in `tests/storage/test_database.py`.
The three seeds in `tests/known_issues/test_campaign_seeds.py` run without a database. Their model of a restart was changed to match the node's.
