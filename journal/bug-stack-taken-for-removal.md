# A stack passed for a calibration source's removal, and alarmed as it left

**Found by** an independent tester of the engine. It was a regression of `bug-removed-calibration-source.md`.

**How it showed.** A stack was seen to arrive on ground that read 30% more, and alarmed as it left on 5 of 6 sites.

**Cause.** Under the stack the levels fit their neighbors' better, which supplied the whole margin. The obstruction was then deleted.
The shape cannot decide: a source led the other shapes by -1 to 6 nats for removals of 5 cps, by 3 to 15 for 10 cps, and by up to 6 for such stacks.

**Fix.** A removal whose shape leads by less than 14 nats is applied, but `state.doubtful_removals` keeps the earlier rates for 16 days. A step back to them is
a rival of each later rise there, also in the long-term comparison. It never refutes a source, so the region stays `undecided` with the position.
Any other source alarms. A later calibration that has the drop ends the doubt.

Such a calibration had given a removal infinite odds. It now adds 9.4 nats, so levels that fit their neighbors' worse still count against it.

| Alarms | Before | Now |
|---|---|---|
| The tester's 6 sites | 5 | 0 |
| Stacks of 40% on ground of +30%, 36 sites from seed 3617000 | 14 | 1 |
| Stacks in a recalibration, 24 sites from 3612000 | 20 | 13 |
| Sources of 4 cps after a recalibrated removal of 4 cps, 24 sites | 24 | 24 |

**What failed.**
- Remembering the measured drop. It has the noise of a short window, so a source soon fitted better. The earlier rates have none.
- Leaving out the long-term comparison, and the hypothesis of two sources. Each alarmed minutes later.
- Trusting a listed peak. Two of 24 patches of brighter ground were listed.

**Cost.** 20 of those 36 stacks leave the region `undecided` (`suspect` or `unverified`). So does a removed source of up to about 15 cps that returns
to the same position, unless the region has a new calibration. The state has a new optional field, with two values per slot for each such removal.

**Open.** A stack over a bright detector, in a recalibration, gives the same counts as a faint removal. It alarms as it leaves, as one in a first calibration can.

**Tests.** `tests/engine/test_calibration_removal.py`: `test_a_stack_on_brighter_ground_raises_no_alarm_as_it_leaves` and the two after it, and
`test_a_stack_in_a_recalibration_raises_no_alarm_as_it_leaves`, with an expected failure.
