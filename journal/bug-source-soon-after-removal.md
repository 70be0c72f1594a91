# A source that arrived minutes after a calibration source's removal was late, missed or `clear`

**Found by** the work on `bug-removed-calibration-source.md`.

**Cause.** The removal was tested only every 512 s, on 256 s of counts. Until then it was an obstruction, which the next source seemed to end.
The comparison then removed only the difference, and the new source stayed in the levels.

**Fix.** An accepted drop or `low` fault is tested in each page for 5 minutes, on the counts since it, and right after the review that accepts it.
Long-term rates that a shorter window has lowered are learned again, because its noise exceeds their drift.

Sources of 4 cps after a removal of 10, 35 or 1,000 cps (27 sites a row, from seed 3616000):

| Arrival after | Alarm in 90 s: before | Now | No alarm in 20 minutes: before | Now | `clear`: before | Now |
|---|---|---|---|---|---|---|
| 60 s | 0 | 18 | 27 | 6 | 3 | 0 |
| 120 s | 0 | 23 | 17 | 1 | 4 | 0 |
| 400 s | 8 | 27 | 4 | 0 | 2 | 0 |

**What failed.** Keeping the starts of the accepted obstructions as the removal's time. They can be a minute off, and the seconds that they cover
are the only measurement of the new level. On the tuning seeds, 22 of 36 sources after 60 s were missed that way, and 9 with `falls.py`.
Testing the drops below provisional levels early too: a short window then left errors of 8% in the first levels of new detectors, so those wait for the comparison.

**Cost.** The test takes 9% of the CPU time in seven `stacks` and `yard` seeds from 3614000. It found no removal in them.

**A removal is an unverified item.** `interacting` 5020157 was `clear` over 3.8 cps that arrived 14 s after 7.3 cps had left the same point. The engine found a removal of the difference, and cleared the rest.
The counts show only the net drop, so no removal excludes a weaker replacement. Each one is now listed like a peak in the calibration, until an operator accepts it.
Sites of 10 that were `clear` over 4 cps that arrived 14 s after a removal at the same point (seeds from 5502000):

| Removed (cps) | 6 | 8 | 12 | 20 |
|---|---|---|---|---|
| Before | 8 | 7 | 1 | 1 |
| Now | 8 | 2 | 0 | 0 |

What is left are net drops of under about 4 cps, which pass for a stack or for nothing. In 5020327, 5.1 cps replaced 5.2 cps after 15 s: afterwards the six nearest detectors were within 0.7 cps of their calibration.
The gap lowered one detector by 44%, and no other by more than 2.5 standard deviations, as a vehicle or a counter's dropout would. A test of such dips was not built, because it would list every truck that halts beside a detector.
In 5020157 the first 14 s were deeper than the lasting drop by 4.4 to 5.2 standard deviations, but so is the arrival of a stack with its carrier. So no test of those seconds was built either: the item covers that seed on both ground truths.
The rest is the documented limit that a weak source in the calibration is background.

**Open.**
- The table predates `bug-stack-taken-for-removal.md`'s partial returns. After a removal of 10 cps, a source of 4 cps is now usually `undecided`.
- A drop is accepted after 40 s. A source that arrives sooner cannot be told from a smaller removal, and has no level before it.
- A source that is moved in one step alarms at once, but its estimate holds a part of the drop. After a move of 50 m, 9 of 18 estimates are off by 25 m or
  a factor of 1.5 (before: 16), and after 110 m, 2 of 18 (before: 3). Strong ones can get further ids. Those figures predate
  [the scene](scene-fit.md#masked-sources), which fits the drop and the source together, and refutes the move that the change test then saw.

**Tests.** `test_a_faint_source_alarms_minutes_after_a_removal` in `tests/engine/test_calibration_removal.py`. The source after 20 s is an expected failure there, and so is 5020327.
