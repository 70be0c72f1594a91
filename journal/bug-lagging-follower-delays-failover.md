# A failover waits for a follower that has just returned (a limit of Raft on this radio)

**Found by** the independent check of the core, as a suspicion: no reading was acknowledged for 22 and 24 s after a leader's kill, where 8 s are promised.
Another node had been killed 63 s earlier.

**Cause.** The two survivors are the only majority, and one still lacks the entries of its downtime. It gains about one entry a second on its leader.
Seconds to the first acknowledgement, in 10 simulated regions of 100 detectors at 2% loss (seeds 3580100 to 3580109):

| A follower was down for 40 s, and has run for | 3 s | 12 s | 25 s | 45 s | No downtime |
|---|---|---|---|---|---|
| Delay | 27 to 46 | 22 to 30 | 14 to 25 | 5 to 10 | 5 to 6 |

**No fix** reaches 8 s. A commit needs the whole log on both disks, and 28 entries of 70 B occupy a link for 10 s. An earlier
acknowledgement would rest on one disk. No reading is lost.

The bound does not depend on the encoding. If the leader dies just as the follower returns, the 40 s that it lacks are on one other disk, and are 4,000
counts of 4.5 bits: 2,250 B, or 11 s at 200 B/s, before any election. Five replicas avoid the wait, because the three that stayed up are a majority.
So would a log with holes, as in Multi-Paxos, where the follower stores new entries before old ones. That gives up Raft's log matching, on
which the election rule and the recovery of a lost disk rest, so it was not tried.

**Attempts**, on the same seeds with the kill 12 s after the return. The link to the follower carries 200 B/s throughout, and it lacks 2.0 to 3.0 kB.

| Variant | Delay |
|---|---|
| Unchanged, measured again | 18 to 25 s |
| A snapshot as soon as it is smaller than the missing entries (it has 2.2 to 2.4 kB) | 20 to 24 s |
| Appends of 1,600 B in place of 400 B | 21 to 26 s |

**With one transmitter a node** (2% loss, seeds 5252000 to 5252004), the kill 3, 12, 25 and 45 s after the return delays commits by 48 to 55, 25 to 33, 17 to 30 and 5 to 20 s.
At 12 s the follower lacks 2.6 to 3.7 kB, which take 13 to 19 s at 200 B/s, after an election of 4 s. At 3 s it is not yet a voter. Those runs cut its power, so it has no disk mark and first waits about 25 s for the witnesses, as after any reboot beside a dead node.
That wait guards against a rolled-back disk, and is no limit of the radio.
A catch-up from both peers would halve the time in which this can happen, and leave the bound above as it is. Meanwhile the region reads `undecided`, and the detectors keep their readings.

**Test.** `tests/region/test_lagging_follower.py`; the kill 12 s after the return is expected to fail.

**With a [catch-up from all peers](catch-up-from-all-peers.md),** the kill 12 s after the return delays commits by 10 to 20 s, against 20 to 30 s before (seeds 6810200 to 6810207, no loss). The test is still expected to fail.
