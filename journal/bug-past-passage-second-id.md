# A source that drove past in an outage got several ids

**Found by** an independent check of the engine.

**How it showed.** On a live cluster at speeds 6 to 8, 6 of 12 passages during a 110 s cut got a second or third id. Some alarms cited an
earlier visit again, 400 to 840 s later, during another backfill.

**Cause.** A backfill completes the pages of a passage in any order, and each gave its own track. An incident was continued only forward in time, by a live track.

**Fix.** A track keeps the path on which it was found. A late one that was briefly on another's path, with a similar strength and heading, joins that incident.
A passage whose later readings were missing counted as standing, and that incident could stay open for good; readings that refute the stay now end it.

**Result.** Seeds 3514000 to 3514239: 9 of 60 passages of 300 m have several ids, and 20 had. On the seeds of the development, 5 of 50 of 600 m, and 34 had.

**What failed.** Joining any stay of under 45 s on the path left 2 of 50, but took the alarm of a source that had stood beside the path.

**Parts with unread seconds.** A first part's fit can span seconds that the backfill has not delivered, and so passed for a long stay. Now only its read
seconds count, if the course is within a spacing of it in one of them. That joins the 3 failing seeds of the test, and 1 of the 2 that fail among 30 like them
(from 3680100). With the usual tolerance for the course's velocity, the moving source also took the id of 2 of 78 sources that had stood beside its path.

**Still open.** Of 48 random passages (from 3680000), 5 have several ids. In each, the first part lay at the site's edge, and its heading was 25 to 45 degrees off.
Parts that are all fitted as standing are not joined. A last estimate is off by a factor of 2,
or by more than its radius, for 17 of 120 passages (12 before, and 8 with timely readings).

A source that stood within 60 m of the path during the outage has no standing estimate within 35 m in 13 of 48 such cases. The changes above leave that as it is.

Since 0.5.0 the first course is that of a fitted path ([moving-sources.md](moving-sources.md)). The recorded seed with a wrong heading passes; the 48 were not repeated.

**Tests.** `tests/engine/test_backfill.py`; `tests/engine/test_open_tracks.py`.

[Reruns](late-reruns.md) have since replaced this fix, and its test cases pass.
