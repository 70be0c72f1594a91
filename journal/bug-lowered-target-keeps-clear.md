# `clear` kept its old limit after a revision lowered the target

**Found by** the independent check of the operator's tools: `clear` at 7 cps stood under a target of 3.5.

**Cause.** A checkpoint stores each limit up to the target as 0, and a changed limit published nothing.

**Fix.** The state holds its target, and a lower one reopens the history. A new leader withholds a `clear` of a higher target.
Older onsets are left to the long-term comparison, as are those of a checkpoint that an earlier release wrote.

**Cost.** The region is `undecided` until the history is verified again.

**Tests.** `tests/engine/test_revised_target.py`.
