# No `replacement` for a decision that a resume committed

**Found by** the design of the replacements (lost-decisions.md).

**Symptom.** The surviving log ends in a decision that it never committed, and the lost log had another under that sequence. A reader
of the lost one moves to a desk that never held it, and gets no `replacement` for that sequence.

**Cause.** Such a desk replaced from the first decision of the new epoch on, and this one has the old epoch.

**Fix.** It also replaces the decisions of the 64 entries before that one, which bound what a deposed leader leaves uncommitted.

**Cost.** A `replacement` may repeat a decision that the reader has.

**Test.** `test_a_desk_without_the_lost_log_replaces_*` in `tests/desk/test_lost_decisions.py`.
