# A failover changes when a region is `clear` (partly fixed)

**Found by** the `failover` campaign, which compares each run with one without failovers. Seeds 2000004, 15, 16, 17, 35 and 53.

**How it showed.** `clear` came 32 to 320 s before that of the other run. No incident is lost in any of them. In five the region
holds no source, and in 2000004 it lies in a blind cell.

**Fixed: 2000004.** The test for an excess ran every 128 s from the engine's start, so a restart shifted it. The restarted engine skipped
the page in which the other found the source, and listed it 320 s later. It now runs at multiples of 128 s.

**Fixed: 2000016.** See bug-failover-ends-backfill-hold.md.

**Cause of the others.** The halo and the neighbors' reports are not logged, so a new leader tests the same onsets on other inputs. In 17 and 35
the old leader's limit was 3.9 and 4.1 cps, and the new one's met the target of 3.5 cps. Each test is valid for its inputs.

All four are restarts. A replay that is given the old leader's halo readings passes 17 and 53. It shortens the extra `clear` of 35 from 192 to 64 s,
with or without the neighbors' newest reports, and 15 still fails. The remaining difference in those two was not found.

**What failed.** Keeping a checkpoint's reports through the replay of the log changed neither limit nor verdict in 35.
Only logging those inputs would make both leaders agree, and the link has about 7 B/s of room.

A new leader that withholds for longer what the log withheld, whatever the cause, passes 35 with 180 s. Seed 17 then differs 11 minutes later, and 53 stays.
That only delays true verdicts after each failover, so it was not kept.

**Test.** Seeds 2000004 and 2000016, and the expected failures in `tests/known_issues/test_campaign_seeds.py`.
