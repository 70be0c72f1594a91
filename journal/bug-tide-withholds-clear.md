# A tide along the site's edge withheld `clear` for hours

**Found by** an independent check of the engine, as a regression from `bug-container-cancels-nearest-detectors.md`.

**Cause.** The test for a residual rise took onsets up to 15 minutes old. Over that time a slow ramp is a significant step.

**Fix.** It takes onsets up to 6 minutes old. A tide of 10% withholds `clear` for 390 s of 3 hours instead of 4,110 s, and one of 6% for 430 s
instead of 1,550 s. Without that test they withhold it for 170 and 240 s.

**Cost.** Of 160 mostly cancelled sources, 104 are under `clear` instead of 99.

**Test.** `test_a_tide_along_the_edge_rarely_withholds_clear` in `tests/engine/test_contained_sources.py`.
