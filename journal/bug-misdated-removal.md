# A misdated removal of a calibration source opened an alarm at its empty position

**Found by** an independent check of the engine, in 2 of 96 removals. It was a regression of `bug-removed-calibration-source.md`.

**Cause.** A removal took its time from an accepted obstruction, or else the verified time. It matched no obstruction if the window held only
a part of the drop, or if the field had absorbed it. The levels were then lowered too early, and the source's last minutes looked like an arrival.

**Fix.** `engine/falls.py` dates the fall from the newest 512 s of counts, and from the history's bins if it began earlier. The span extends over each
further step. The removal waits until the counts have been steady for twice that span, and is fitted only to the counts after it.

Of 54 linear removals of 35 to 1,000 cps in 15 to 240 s (seeds from 3615000, which were used for tuning), one alarmed and 9 hid the next source. Now none does.

**What failed.**
- A single step. It dates a slow removal at its middle: 25 of the 54 then hid the next source.
- The bins alone for an older fall. They lack the `low` detectors, so its end was dated too early.

**Tests.** `test_only_the_next_source_alarms_after_a_slow_removal` in `tests/engine/test_calibration_removal.py`.
