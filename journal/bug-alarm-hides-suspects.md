# An alarm hides the region's other suspects

**Found by** an independent review of the engine, which traced the missed threats of 26 `working-port` seeds.

**How it showed.** 12 of 16 missed threats had no circle and no suspect, and 11 of those lay in a region that alarmed for something else.

**Causes.** An alarm never carried `suspect_m`, and the console drew it only for `undecided`. A decision located one suspicion, and a review began only one.
The scene listed no suspect within four spacings of a moving source, however long it had stood. In an alarm, only circles with the cause `possible_source` led to a decision.

**Fix.** A review holds every unexplained rise. An alarm carries the newest suspicion as `suspect_m`. One whose evidence has lasted 60 s, or that 180 s
have not excluded, becomes an unverified circle, which keeps its center and so its id at the desk. Beside a moving source, the scene lists a suspect once its alarm is overdue.
The wire format is unchanged.

**Options.** In 13 region-hours of ten port seeds, regions held 117 suspicions.

| Option | Result |
|---|---|
| A circle for each at once | 9 cards a region-hour. Over half end within 90 s. |
| A circle after 90 s | 3.7 a region-hour, of which a third had a standing source. Most others had under 30 s of evidence. |
| Chosen: after 60 s of evidence, or 180 s | The younger ones are only the map's `suspect` mark. |
| A circle for the only suspicion of an `undecided` region too | Rejected on paper: `suspect_m` locates it already, and showers would fill the queue. |
| `suspect_m` for any held suspicion in an alarm | Rejected on paper: each moving source leaves one where it was first seen. Its evidence must be as new as the newest track. |

**Still open.** Of two suspicions that are both too young for a circle, only the newer has a position. A threat that a rival explains gives no suspicion, so only its
open cell is listed, after 15 minutes (`working-port` 5510005).

**Cost.** See [waived cells](waived-cells.md) for the figures of both changes.

**Tests.** `tests/engine/test_located_suspicions.py` and `tests/desk/console/test_suspects.py`.
