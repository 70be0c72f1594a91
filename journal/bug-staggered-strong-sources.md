# Strong sources that arrive seconds apart leave a ghost, or end while they stand (open)

**Found by** the trials of [the fit of a sum of sources](bug-strong-sources-fitted-as-one.md). The developer of its test found the lost sources.

**How it showed.** Five sources of 50 to 3,000 cps, 85 m or more apart, arrive within 8 s. Of 140 runs (70 seeds, with and without buildup), 3 list
a source over 100 m from any real one after 90 s, at 6,000 to 19,000 cps. In those and one more, a standing source ends as `signal_lost`. After 21
minutes, each of the 3 still has two sources that are over 40 m from any estimate. The region stays in alarm.

The test's sites show neither error if the same sources arrive in one second. Nor do 140 runs with three sources. In 3 of 120 other
runs, a real source was merged into another, and got a new id 12 to 16 s later. Through `gammamesh replay`, which plans its own layout,
seed 68 also loses a standing source, and seed 61 does not.

**Cause.** Partly traced. `Tracker.refine` replaces a good estimate by a distant, far stronger one. On seed 61 without buildup, a radius
of 5 m and a statistic of 832 yield to 152 m and 47, while the sum locates all five sources: `_is_refuted` accepts a displaced estimate
that has more readings. The change test ends the adjacent source 8 s later. On seed 68 the estimate leaves the site in several steps, each with a higher statistic.
No track in these runs came from the search for companions, so the ghosts of the first trials may have another cause.

**Tried.** Refusing a refuting estimate whose radius exceeds both the previous one and a spacing fixes seed 61, but not 68. It has not run in the campaigns.

**Test.** `test_strong_sources_that_arrive_seconds_apart_stay_listed_at_their_positions` in `tests/engine/test_simultaneous_sources.py`
has an expected failure for each of the two errors.
