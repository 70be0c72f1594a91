# An unevenly shielded source was split into two misplaced incidents

**Found by** an independent check of the tools. The fit of [a sum of sources](bug-many-sources-taken-for-a-fringe.md) caused it.

**How it showed.** A source that shone several times more along one axis was located within 2 m, and minutes later became two, 28 and 50 m off.

**Cause.** The sum's rival, one source's fringe, had priors for narrow beams and for districts, but none for broad lobes. As the counts grew,
two isotropic sources beat it.

**Fix.** As that rival, the fringe has a prior that is smooth over 0.6 radians. The check's five cases pass. At a ratio of 7 between the axes, 7 of 24 sources
were split, then 2, and none since [the later changes of the sum](bug-strong-sources-fitted-as-one.md).

**What failed.** With that prior in the search for companions too, an independent check of the engine lost one of five strong sources.
`test_one_of_five_sources_is_not_fitted_as_a_lobe_of_the_fringe` fails with that prior: 34 nats against 80. Of 24 other sites, 23 are unchanged
and one gains. Since the sum uses high counters, it lists such sources with either prior.

**Test.** `test_an_unevenly_shielded_source_stays_one_incident` in `tests/engine/test_kept_estimates.py`.
