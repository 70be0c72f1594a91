# A failover changes when a region is `clear` (partly fixed)

**Found by** the `failover` campaign, which compares each run with one without failovers. Seeds 2000004, 15, 16, 17, 35 and 53.

**How it showed.** `clear` came 32 to 320 s before that of the other run. No incident is lost in any of them. In five the region
holds no source, and in 2000004 it lies in a blind cell.

**Fixed: 2000004.** The test for an excess ran every 128 s from the engine's start, so a restart shifted it. The restarted engine skipped
the page in which the other found the source, and listed it 320 s later. It now runs at multiples of 128 s.

**Fixed: 2000016.** See bug-failover-ends-backfill-hold.md.

**Fixed: 2000017 and 2000053.** See bug-restart-loses-halo.md. That also shortens the extra `clear` of 35 from 192 to 64 s.

**Cause of the others.** Neither the neighbors' reports nor the arrival times of readings are stored, so a replay differs from the first run.
In 35 it ends a neighbor's standing source at 3364 s, and its limit then falls from 4.1 cps to the target of 3.5 cps. Giving it the neighbors' newest
reports does not help. The difference in 15 was not found.

On seeds 3582000 to 3582031 (`grid`), 3 of 128 failovers gave an extra `clear` without the stored halo, and 2 with it. Both are leader changes
(3582014, 3582016) in which the follower had dated a neighbor's source differently.

**What failed.** Keeping a checkpoint's reports through the replay of the log changed neither limit nor verdict in 35.
Only logging those inputs would make both leaders agree, and the link has about 7 B/s of room.

A new leader that withholds for longer what the log withheld, whatever the cause, passes 35 with 180 s. Seed 17 then differs 11 minutes later, and 53 stays.
That only delays true verdicts after each failover, so it was not kept.

**Test.** Seeds 2000004 and 2000016, and the expected failures in `tests/known_issues/test_campaign_seeds.py`.
