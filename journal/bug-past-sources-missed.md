# Sources that existed only in an outage were missed, or shared an id

**Found by** an independent check of the engine.

**How it showed.** See the table: seeds 3300000 to 3300023, in four orders of backfill. The fix was developed on the same seeds.

| Source in the outage | Before | After |
|---|---|---|
| 20 cps, 60 to 115 m from a known one of 5 cps: located | 1 of 24 | 24 |
| 10 cps beside a known one of 20 cps: located | 0 of 24 | 21 |
| 5 cps at 10 m/s: alarms (23 with timely readings) | 4 of 24 | 19 |
| Four of 20 cps in turn: located under their own ids | 76 of 96 | 92 |

**Cause.** Any late peak within three spacings was booked to a known track. Only steps were tested, at the ends of pages.
A page was tested, and its source estimated for good, as soon as its first detectors had delivered. And the short citation
of such a source passed for a brief stay, so for a speed that reached any later source.

**Fix.** A timely track explains only what its own excess reaches. Paths are tested wherever 4 s of a detector stand out.
A page that is being filled waits for up to 64 s. A past source's citation gives no speed.

**What failed.** Testing a standing source at those 4 s too took a passing one of 20 cps for two, in 12 of 24 runs.
Following a past path with the present fit lost 4 of 24.

**Cost.** A past source alarms up to 64 s later.

**Revised estimates.** A source that was found before its nearest detectors had delivered was misplaced, or listed with a quarter
of its strength: in 3 of 6 sites with four sources. It now stays listed while those detectors deliver, and is fitted again,
from the onset that the fuller counts show. The later peaks that were booked to it count as its own excess. Before that, they masked
its nearest detectors. All 48 sources of 12 sites are now within 25 m and 31%.

**Five further causes**, found on random backfills:

| Cause | Fix |
|---|---|
| Late readings in a page that had not ended were never tested as of their time. 139 cps for 5 s had no alarm. | That page is tested up to 8 s ago. |
| A path was extrapolated to the present, beyond the site, where no region alarms. | Its first estimate is of its last second among the detectors. |
| A path just under the threshold was not tested again. | It is, when it would have been on time. |
| A brief rise was tested up to 3 s after its end, where it fits a burst. | It is tested in its last second. |
| A past track explained every peak within three spacings, until it was found. | Only around the seconds in which it passed, or within its radius. |

On the fresh seeds 3514000 to 3514239, 10 of 240 sources have no alarm, against 28 before and 9 with timely readings. This costs the fits of the newest late page.

**Still open.** Of two sources in one outage, of which one moves, one is not located at 12 of 80 sites (15 before).

**Tests.** `tests/engine/test_backfill.py`; `tests/engine/test_open_tracks.py` for what is open.
