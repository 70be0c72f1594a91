# An alarm from a backfill omitted readings that were already acknowledged

**Found by** a workload that the developers do not see: one alarm lacked 5 of the 72 nearby readings that its region had acknowledged.

**Cause.** A rerun copies the counts once, and its source is listed seconds later, or by a follower minutes later. Readings that arrived in between were in neither its estimate nor its citation.
They start no further rerun unless they hold a quarter of the information.

**Fix.** While a past stay can still be published, a review fits it again whenever its cited seconds have a new reading. If that fit disagrees with the rerun's, the rerun's stays,
with the readings that it used. A past passage keeps its rerun's estimate too.

**Wrong guess.** That random backfills would show it. Five alarms of five schedules omitted nothing, because their last readings came before the rerun.

**Test.** `tests/engine/test_repeated_past_sources.py`.
