# Returning nodes stopped a region that had a majority

**Found by** independent tests of regressions, of the core and of the record. Restarts in turn, one every 20 s, left a region without a quorum 70% of the time (0.4.0: 22%). The return of 2 of 5 or 3 of 7 nodes
stopped regions. A region whose two followers had returned stopped again for 20 s.

**Causes and fixes.**

1. The catch-up was slow and went to each follower separately: [catch-up-from-all-peers.md](catch-up-from-all-peers.md).
2. A recovery took the leader's last entry as its floor. If the leader died as that entry's only holder, the restarted node refused every vote until the mesh's poll of 20 s had ended. A leader has dropped the forgotten
   acknowledgements before it answers, so it now reports only what may be committed: its commit, or before its first one, the end of the log with which it was elected.
3. Only a term's first append confirmed the entries that a follower had buffered. When that frame was lost, the new leader sent them all again. The vote request now confirms them too, once its sender leads.
4. A replica granted a pre-vote just after it had voted, so a slow third node deposed the new leader. A vote now withholds pre-votes for the 2 s of a campaign.
5. The second stop was the leader's backlog. It went by reference, although the restarted followers had heard none of it. Each requested nearly all counts, and got its own replies of 234 B, often twice.
   Entries are now whole for 10 s after a follower's start, and [unheard readings](entries-under-loss.md) get parity or go whole.

**Results.** Simulated, restarts in turn fell from a mean of 67% to 24% on eight fresh seeds. Steps 2 and 3, with a short message using only its part of the share, took 29% to 23% on the seeds that I worked on.
On real processes, the script passes on three seeds with 33, 34 and 38%, on a machine whose load slowed each start. Three earlier runs on overloaded cores gave 31, 38 and 64%. So 0.4.0's 22% is not shown on real processes.
The script of 3 of 7 nodes passes on its default seed, with 0 to 4% in four regions (50 to 73% before), and that of the second stop passed once.
After both followers' return, the simulated `no_quorum` lasts 16.5 s at the median, against 31.5; one of eight seeds still has 34 s.

**What remains.** The node that has run longest has the best log, so it leads, and it is the next to be killed. Each period is thus a failover of about 8 s until the next confirmation. The last confirmation is already 6 to 8 s old then,
because both radios carry the catch-up and the mesh's re-routing. A node that has run for under about 4 s is no voter yet, and still waits for the witnesses.

**Reboots beside a dead node** are unchanged. A mark on the same disk is restored with that disk. A mark kept by the surviving peer proves nothing either, since that peer cannot tell a dead node from a partition
behind which the other two committed. That leaves the witnesses, or a hardware counter, which these nodes are not known to have.

**Tests.** `tests/region/test_returning_nodes.py`, and those of the floor, the vote and the vote request in `tests/consensus/`.
