# A calibration source's removal erased the stacks around it, and each alarmed as it left

**Found by** an independent check of the engine, on 35 of 37 sites. It was a regression of `bug-removed-calibration-source.md`.

**Cause.** Any obstruction under the source's fringe counted as a part of its drop, whatever its start. Its shadow then left the levels with the source.

**Fix.** An obstruction belongs to a removal only if it began within 64 s of it, or at the position of a source that has decayed.
The measured shadows of the others are subtracted, and the removal is fitted again.

With two stacks 50 to 180 m from a removal of 20 to 1,000 cps, 2 of 48 sites from seed 3613000 still alarm. On both, a stack arrived under a source of
300 cps or more, whose counts hid all or most of its shadow. It is then an unseen stack.

Of the check's 6 sites, one still alarms (before: 5). Its stack later passes for a doubtful removal (`bug-stack-taken-for-removal.md`), and its departure
misses the remembered rates by 6 to 7 nats. The likely cause is that the first removal has left those rates less precise than the rival assumes.

**Test.** `test_a_seen_stack_beside_a_removal_raises_no_alarm_as_it_leaves` in `tests/engine/test_calibration_removal.py`.
Expected to fail, with a stack 52 m from 310 cps: `test_a_stack_that_arrived_beside_a_strong_calibration_source_raises_no_alarm_as_it_leaves`
in `tests/known_issues/test_open_random_sites.py`.
