# The strength interval of a source beyond the site's edge is too narrow

**Now.** [The scene](scene-fit.md) replaced the modules named below, and the tests that were expected to fail pass.

**Found by** an independent check of the tools.

**How it showed.** For sources 60 to 250 m beyond the last detectors, 10 of 15 intervals excluded the truth, as 6,458 to 9,459 for 15,551 cps did.

**Cause.** `widen_estimate` adds the error of a one-sided fit to the radius, but not to the strength.

**What failed.** Adding the squared and attenuated range error made the check's four intervals hold, at up to 12 times the estimate. But the desk
takes an acceptance's limit and a registration's suggested one from the interval's upper end, so that much growth could have stayed silent. It was undone.
A fix needs a second interval in the decision.

**Test.** `test_the_strength_interval_of_a_source_beyond_the_site_holds` in `tests/engine/test_kept_estimates.py`, expected to fail.
