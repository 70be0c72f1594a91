# A restart revived an accepted border source

**Found by** the independent check of the clients' record, in about one run of eight.

**How it showed.** All nodes restarted 50 s after seven border sources were accepted. One to three alarmed again, under new ids, and
regions beside the others stayed `undecided` for minutes.

**Cause.** The source was younger than the last checkpoint, so each region found it again while it replayed its log. The
log lacks the halo, and a fit from one side gave about 4 cps for 7, some 15 m off. The acceptance froze that estimate. Once
the halo's readings came, the rest of their excess passed for a second source.

**Fix.** While an accepted source's own estimate lacks the halo's detectors that are nearest to it, it has the acceptance's
position and strength.

**What failed.** Refining the accepted estimate until it is final: 5 of 36 sites still alarmed, because the second source came first.

**Result.** Two regions, seeds 3401000 to 3401047: no site alarms again (3 before), and 39 have both regions `clear` after
400 s (16 before).

A replay also lacks the neighbor's reports, so a source that had been handed over counted as withdrawn, and weak odds ended it (seed 3400026).
One at unread halo detectors now needs the usual odds. None of the seeds 3515000 to 3515059 alarms, with or without that.

**Cost.** A further source of 4 cps that arrives 20 to 60 m away around the restart alarms within 400 s at 35 of 40 sites
(40 before). The other five are `undecided`.

**Tests.** `tests/engine/test_border_restart.py`.
