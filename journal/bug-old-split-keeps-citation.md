# A region that an earlier release split off cited its parent's readings

**Found by** an independent check of the operator's tools.

**How it showed.** Under 2287582 a source was accepted and its part split off. After the upgrade, the revocation's alarm cited 5,520
readings, of which the region's archive lacked 4,140.

**Cause.** That release's split passed on the full state, and the accepted track kept its citation.

**Fix.** In a state of an earlier release, an accepted track with another region's id loses its citation, as in a snapshot, and is
estimated again. Doing so for every accepted track was rejected: a revocation then lists nothing until there are new readings.

**Limit.** A region that is upgraded before its first own checkpoint still has its parent's raw counts, and may cite those.

**Test.** `test_a_revocation_does_not_repeat_a_citation_that_a_split_may_have_passed_on` in `tests/compatibility/test_engine_states.py`.
