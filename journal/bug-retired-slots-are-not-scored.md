# Acknowledged readings of retired slots were never scored

**Found by** a second independent check of the operator's tools. The first check had the split as a suspicion.

**How it showed.** Nodes restart before detectors. In that window a 30 cps source stood for 100 s in a split's
transferred part, and no region alarmed. After a resurvey of all positions by 0.2 m, a 10 cps source that arrived in
the window became background, under `clear`.

**Cause.** The gateway acknowledges retired slots, and the engine's geometry masked them. Their successors then
learned whatever stood there. If every detector that links to a node had moved, the nodes' new plans had no key for
any of them, so the whole region was cut off.

**Fix.** `engine/rollout.py` derives the scored layout from the readings: a retired slot that still reports takes the
place of its successor, with the rectangle from before the split. When that set changes, the monitor loads its own
exported state with the new layout. `engine/new_slots.py` compares a successor's first level with its predecessor's,
and lists a source-shaped rise as `unverified`, for a source that arrives while both are silent. A node keeps its links
to the earlier addresses (`planning/deployment/retired_links.py`).

**What failed.** The engine's fix alone left the resurvey without an alarm, with only an `unverified` item: I had
believed that its readings were acknowledged, and they never arrived. The first version of the kept links gave a node
over 8 detector links, so it failed at its start; only a live run showed that. A moved detector now keeps its node, and both
of its addresses count as one link. These were rejected without a run. Not acknowledging the readings loses them at the detector's
restart. Mapping them to the successor, or through the halo to the new region, would make citations name slots
that the archive lacks. Keeping retired slots active for good dilutes each cell's nearest detectors.

**Cost.** An earlier address keeps its key at a node until `--replace`. Each switch, at most one in 16 s, rebuilds the tables and gives `undecided` until the page ends.
In 40 seeded moves of 1 to 49 detectors for each case (seeds 3160000 to 3160039):

| Case | Result |
|---|---|
| No source | No alarm and no possible source |
| A shower during the rollout | No alarm; a possible source in 2 |
| 3.5 to 100 cps in the window | 40 alarms, each with one id |
| The same while the detectors are off for 60 s | 30 alarms, 10 `unverified` items, no `clear` |

A source that arrives while all the detectors that see it are off, and which moved by over 2.6 m, is still
found only by the shape of the levels. No earlier counts of those positions exist.

**Tests.** `tests/engine/test_rollout.py`, and `test_nodes_keep_their_links_to_moved_detectors_until_those_are_replaced` in
`tests/planning/test_revision_command.py`.
