# An old stack's departure reopened an ended incident

**Found by** an independent check of the engine, with `replay`. It was a regression of [the remnant test](bug-remnant-beside-strong-source.md), never released.

**How it showed.** A source came and left beside a standing one, and a stack that had stood there in the calibration left too. The id reopened at about
3 cps on 17 of 24 sites in a declared yard. One site on open ground got two ids at that position.

**Cause.** `find_remnant` compared a source only with no excess. And when the new track ended within the same review, the older ended track added another.

**Fix.** A remnant must beat the classifier's departures: a remembered obstruction, a doubtful removal, an unknown stack and a wide object. Otherwise
it becomes open cells, and so an `unverified` item. Only the newest track at a position can add a track.

| Sites | First version | Now |
|---|---|---|
| False alarm, the check's 24 yards | 17 | 1, as without the remnant test |
| False alarm, 20 fresh yards | not run | 0 |
| False alarm, 16 fresh sites on open ground | not run | 3, as without the remnant test |
| Real remnant of 5 to 50 cps listed at the end, 20 fresh sites | not run | 14 |

Of the other six remnants, three are `unverified` items, which the first version listed. Three are unlisted in every version.

**What failed.** With the margin of open ground, all five such departures that were tried still alarmed, so a stack has the yard's margin on any ground.
Two of the 24 yards then crossed it after 10 and 19 repeated tests, so a test after a failed one needs 3 nats more.

**Cost.** Those three items in place of alarms. No format change.

**Test.** `tests/engine/test_changed_sources.py`.
