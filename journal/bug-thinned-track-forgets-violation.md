# An unanswered alarm went quiet when its track was thinned

**Found by** an independent test of the clients, after 0.5.0 (TL8).

**How it showed.** A vehicle crossed a strip outside its known source's area, sounded and escalated. It drove on inside the area, and after 12 to 15 minutes was `explained` again, with no response.

**Cause.** An incident's state is a function of its history, which keeps 128 estimates and drops those that add least to the path. The crossing was a straight line.

**Fix.** A history keeps the dropped estimates in a compact list, and limits and revisions are tested against both. One is discarded only for a later one in the same cell of 2 m that is at least as strong.

**Options that lost.** Pinning the offending estimate makes the history depend on a desk's records, so a desk that refills its disk would lose it. A record of the violation needs a new kind, which stops the copy to a desk of
0.5.0. Testing the thinned segments cuts corners, and so sounds for a vehicle that follows a winding road.

**Cost.** A history grows with the area that its source has visited, and not with time. A brief excursion of under 2 m can still be forgotten, if the source later passes through the same cell inside the area.

**Tests.** `tests/desk/test_long_visits.py`.
