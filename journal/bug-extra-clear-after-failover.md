# A failover changes when a region is `clear` (partly fixed)

**Found by** the `failover` campaign, which compares each run with one without failovers. Seeds 2000004, 15, 16, 17, 35 and 53.

**How it showed.** `clear` came 32 to 320 s before that of the other run. No incident is lost in any of them. In five the region
holds no source, and in 2000004 it lies in a blind cell.

**Fixed: 2000004.** The test for an excess ran every 128 s from the engine's start, so a restart shifted it. The restarted engine skipped
the page in which the other found the source, and listed it 320 s later. It now runs at multiples of 128 s.

**Fixed: 2000016.** See bug-failover-ends-backfill-hold.md.

**Fixed: 2000017 and 2000053.** See bug-restart-loses-halo.md. That also shortens the extra `clear` of 35 from 192 to 64 s.

**Fixed: 2000035 and 3582016.** A follower's engine is 14 to 24 s behind its log, but met a neighbor's report on arrival, and a replay after a restart
met none. So each dated the neighbor's source differently from the first leader. A report now has the log's time at its arrival, and is stored with the
halo. A neighbor sends a change of its incidents to followers at once. The campaign's model of a restart was changed to match the node's.
`tests/region/test_halo_journal.py` shows it on simulated nodes. Their reports still arrive up to 2 s apart, so a marginal verdict can differ.

**Cost.** At most one more halo frame to a follower for each change of a neighbor's incidents. A row of `halo` has another format than before this fix, which no release wrote.

**What failed.** Keeping only the newest reports, or a checkpoint's, through the replay changed neither limit nor verdict in 35.
Limiting a stored report's time to the log's at the start undid the fix on nodes, which apply their log only after that.

**Still open: 2000015.** Two restarts during gaps in rain, and `clear` comes 74 and 110 minutes later in regions without a source.

A new leader that withholds for longer what the log withheld, whatever the cause, passes 35 with 180 s. Seed 17 then differs 11 minutes later, and 53 stays.
That only delays true verdicts after each failover, so it was not kept.

**Test.** The seeds, of which 2000015 is expected to fail, in `tests/known_issues/test_campaign_seeds.py`.
