# `audit` disputed a correct alarm after an accepted source had left

**Found by** an independent check of [the subtraction of unlisted sources](bug-audit-beside-unlisted-source.md), which caused it.

**How it showed.** A source of 100 cps was accepted and left. Within 10 minutes of its onset, one of 12 cps arrived 80 m away.
`audit` exited 1 on 3 of 4 clusters.

**Cause.** `_read_sources` dropped a source only at `signal_lost`, and no decision logs the departure of an accepted one.

**Fix.** An accepted source's lower bound is 0. The alarm is fitted with and without such sources, and either fit confirms it.
Of several, all or none were subtracted, until [each got a fitted share](bug-audit-learns-departed-source.md).

**Test.** `test_a_source_that_has_left_is_not_subtracted` in `tests/desk/test_audit_sources.py`. A tripled strength is still disputed.
