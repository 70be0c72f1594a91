# A shielded source's scatter makes an `unverified` item

**Now.** [The scene](scene-fit.md) replaced the modules named below, and the tests that were expected to fail pass.

**Found by** the trials of [the fit of a sum of sources](bug-strong-sources-fitted-as-one.md).

**How it showed.** A source of 100 or 500 cps gives one half-plane a fifth of its excess. On 8 of 48 synthetic sites an item appears 115 to 435 s
after its arrival, and one of them also gets a second incident. The test's sites have no item without the shield.

**Cause.** The search for companions takes a residual peak of the fitted fringe for a likely source of about 3 cps. From 90 s after the onset,
a single test with `SUSPECT_NATS` (3) makes an item, through `_note_unresolved`. On seed 7 only one test reached that, with 3.7 nats. Later tests
below that threshold do not withdraw it. The fit of a sum can add such an item too.

**Fix.** None was tried. The same rule is what shows a real faint source that arrives with a strong one.

**Test.** `test_the_scatter_of_a_shielded_source_makes_no_item` in `tests/engine/test_simultaneous_sources.py`, an expected failure.
