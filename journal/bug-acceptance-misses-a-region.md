# An acceptance or its revocation missed a region

**Found by** the independent testers of the operator's tools and of the clients' record.

**How it showed.** After a split, a revocation reopened nothing and the new region was `clear` over the
source. After a restart, neighbors alarmed on 19 of 21 accepted border sources. An incident that was
handed over as it was accepted stayed in alarm.

**Cause.** The desk sent an acceptance only to the regions that listed the incident at the click. Neighbors
held it in memory, from halo messages, and a split copied it to a region that the desk never addressed.

**Fix.** The desk derives the regions from the present plan: all within two spacings of the circle. Each logs
the acceptance, so it lasts as its log does. A neighbor that never learned the id covers one matching track.
The incident closes once its own regions have logged it, so a neighbor's outage does not delay that.

**A trap.** A region leaves a source to a neighbor that has accepted it. With the acceptance in both logs,
each would have left a further source to the other. So a region tells its neighbors only of acceptances
that cover a source of its own, and ignores those that it has logged.

**Cost.** One more decision in each neighbor near the circle, which is `undecided` until its next page ends.
An acceptance stays `pending` while such a neighbor is down.

**Tests.** `test_it_and_its_revocation_go_to_each_region_that_can_see_the_circle` (desk), and the two
`test_a_neighbor_...` in `tests/engine/test_acceptances.py`.
