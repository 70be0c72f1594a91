# An alarm three borders from a very strong source was never merged (partly fixed)

**Found by** the work on [the relayed reports](fringe-attribution.md), as a limit of their design.

**How it showed.** Four regions of 234 m form a row. A source of 100,000 cps arrives in the first while the third has no readings for 120 s.
On 2 of 4 sites the fourth alarms on the fringe, and ends that incident as `handed_over` after 163 s. The desk then shows a second incident,
as `signal_lost`. At 1,000,000 cps it alarms on all 4, and on 2 still lists the ghost after 300 s. With regions of 390 m it takes 10,000,000 cps.

The fourth region does not alarm without the outage (64 sites), or if the source is two borders away (8 sites).

**Cause.** `Neighbors.build_context` relays only the reports of adjacent regions, so the fourth never learns the id to merge into.

**Tried.** Relaying every known report passes the test. It was not kept: a report has no hop count or version, so two regions
could return an ended source to each other indefinitely. A fix needs one of those in the halo context.

**Tried at the desk.** It merged a `handed_over` id that no other region lists into the only active incident within its last circle.
That removed 4 of 6 ghosts on 8 sites, and passes the test's two. The other 2 were never handed over. It was not kept: in an ordinary handover,
the new owner's decision can arrive second. Two sources 70 m apart then became one incident in that order, and stayed two in the other, and a desk cannot undo a merge.

**Fix.** A region passes a relayed source on only if it came from a neighbor whose detectors are closer to it. That distance grows along the way, so no report can
return, and the message needs no hop count. The source must be strong enough to be seen a region farther.

**Open.** At 1,000,000 cps, site 1 of sites 0 to 6 still keeps a second incident. Its own vague track lies 600 m from the report, and is not merged into it.

**Tests.** `tests/desk/test_distant_fringe.py`. The open case is in `tests/known_issues/test_open_distant_fringe.py`.
