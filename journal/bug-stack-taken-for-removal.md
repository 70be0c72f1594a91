# A stack passed for a calibration source's removal, and alarmed as it left

**Found by** an independent check of the engine. It was a regression of `bug-removed-calibration-source.md`.

**How it showed.** A stack was seen to arrive on ground that read 30% more, and alarmed as it left on 5 of 6 sites.
A second check found that it still did if two stacks left one after the other (4 of 24 sites), or after a recalibration of a live cluster.

**Cause.** Under the stack the levels fit their neighbors' better, which supplied the whole margin. The obstruction was then deleted.
The shape cannot decide: a source led the other shapes by -1 to 6 nats for removals of 5 cps, by 3 to 15 for 10 cps, and by up to 6 for such stacks.

**Fix.** A removal whose shape leads by less than 14 nats is applied, but `state.doubtful_removals` keeps the earlier rates for 16 days. A step back to them,
and the part of a source's excess below them, are rivals of each later rise there, also in the long-term comparison. They never refute a source, so the region
stays `undecided` with the position. A source above those rates alarms.

| Sites that alarm | Now |
|---|---|
| Stacks of 40% on ground of +30%: the first check's 6 sites and 18 more | 0 |
| Two stacks that leave one after the other: the second check's 24 sites and 36 more | 0 |
| A source of 4 to 8 cps above a removed one of 6 to 20 cps, 24 sites | 23 |

**What failed.**
- Remembering the measured drop. It has the noise of a short window, so a source soon fitted better. The earlier rates have none.
- Leaving out the long-term comparison, and the hypothesis of two sources. Each alarmed minutes later.
- Trusting a listed peak. Two of 24 patches of brighter ground were listed.
- The full return as the only rival. A partial one then alarmed.
- Letting a later calibration that has the drop confirm the removal. One that is taken under a stack has the drop too, so it is no evidence.
  That code is deleted, and a region that has run ignores a new calibration.

**Cost.** Such stacks leave the region `undecided` (`suspect` or `unverified`). The state has a new optional field, with two values per slot for each such removal.

**Open.** After a doubtful removal, a source that is no stronger gives the counts of a partial departure, and is only `undecided`.
Of 24 such sources after removals of 6 to 25 cps, 9 raised no alarm in an hour, and none was `clear`. No lower threshold separates the two:
the shape of two stacks led by up to 7.7 nats, and that of 10 cps by 4.9 to 11.2.

The levels also stay lowered after such a stack has left, so a later source's estimate includes the ground: 3.8 and 5.6 cps read 14 to 16, and one was 32 m off.
Raising the levels again was not tried: it would also learn a removed source that returns. Leaving a doubtful drop as an obstruction is worse.
Before the removal test, 5 of the first 13 of those 24 sites were `clear` over their source.

**Tests.** `tests/engine/test_calibration_removal.py`: from `test_a_stack_on_brighter_ground_raises_no_alarm_as_it_leaves` to
`test_a_removed_source_that_returns_is_never_clear`. `DOUBTFUL_REMOVAL` marks the open cases.

A later check found that a real source can then be only `undecided`: on 5 of 119 sites with a stack on brighter ground, where 1d007f2
alarms. The removal test stays, since misses on those sites are 24 against 26, and after a real removal 6 of 72 against 36.
