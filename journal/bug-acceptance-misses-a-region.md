# An acceptance or its revocation missed a region

**Found by** the independent checks of the operator's tools and of the clients' record.

**How it showed.** After a split, a revocation reopened nothing and the new region was `clear` over the
source. After a restart, neighbors alarmed on 19 of 21 accepted border sources. An incident that was
handed over as it was accepted stayed in alarm.

**Cause.** The desk sent an acceptance only to the regions that listed the incident at the click. Neighbors
held it in memory, from halo messages, and a split copied it to a region that the desk never addressed.

**Fix.** The desk derives the regions from the present plan: all within two spacings of the circle. Each logs
the acceptance, so it lasts as its log does. A neighbor that never learned the id covers one matching track.
The incident closes once its own regions have logged it, so a neighbor's outage does not delay that.

**What failed.** Logging alone left 2 and 3 of 7 sources in alarm after the restart. A neighbor replays its
log without the halo, so the halo's first readings look like a new source. It therefore still leaves the
circle to the region that ended the incident, which alarms on any further source. That now lasts only while
that region's readings arrive, and a new leader waits up to 45 s to hear of it. A region tells its neighbors
only of acceptances that ended its own incidents, or each would leave a further source to the other.

**Cost.** One more decision in each neighbor near the circle, which is `undecided` until its next page ends.
An acceptance stays `pending` while such a neighbor is down.

**Tests.** `test_it_and_its_revocation_go_to_each_region_that_can_see_the_circle` (desk), and the
`test_a_neighbor_...` in `tests/engine/test_acceptances.py`.
