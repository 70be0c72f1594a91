# Strong sources that arrived seconds apart left a ghost, or ended while they stood

**Now.** [The scene](scene-fit.md) replaced the modules named below, and the tests that were expected to fail pass.

**Found by** the trials of [the fit of a sum of sources](bug-strong-sources-fitted-as-one.md). The work on its test found the lost sources.

**How it showed.** Five sources of 50 to 3,000 cps, 85 m or more apart, arrived within 8 s. In 4 of 140 runs one ended as `signal_lost`, and
in 3 another was listed over 100 m off. A wider sweep also showed sources that were never listed, and false rises.

**Causes and fixes.** The engine took all onsets within 8 s for one.

| Cause | Fix |
|---|---|
| The sum averaged across later arrivals. It replaced good estimates by diluted ones, whose rest then was a "rise". | It starts at the last arrival (`arrival_times`), and waits for the high counters that the tracks have used. |
| A source of the sum could take a track that was found before it arrived. | Each source has its own onset, and takes no earlier track. |
| A source within 8 s of a stronger one passed for its fringe, and each such case extended those 8 s. | A step that the stronger source's time course lacks is a separate source. |
| A track was fitted again to means across another's arrival, less all or none of that source. | The window starts after a near arrival, and a farther one is subtracted for its share. A vague fit with a lower statistic refutes no estimate. |
| An end within the arrival was tested without the nearest detectors, which had no readings before it. | Their newest counts refute such an end. |

**Result.** 150 sites with 3 to 8 sources of 10 to 3,000 cps that arrive within 1 to 60 s (826 sources, seeds from 3570000, used in development):

| After 200 s | Before | After |
|---|---|---|
| Sources without an incident within 40 m | 20 | 6 |
| Of those, without an `unverified` item | 13 | 1 |
| Sites with a false rise | 19 | 1 |

**What failed.** Refusing vague fits alone fixed one of the test's two seeds. With Poisson variances, wrapped counters passed for a
separate arrival, so their variance is measured.

**Cost.** The sum starts up to 9 s after the last arrival. Of 160 single sources with ramps, beams and overloads, 18 get a further incident; 20 did.

**Open.** 6 of those 826 sources have no incident. Seed 3570072 is
`test_a_weak_one_of_eight_sources_that_arrive_together_is_listed` in `tests/engine/test_open_misses.py`. No fix was tried for them.

**Tests.** `tests/engine/test_staggered_arrivals.py`, and `test_strong_sources_that_arrive_seconds_apart_stay_listed_at_their_positions`.

**With the scene,** the case of eight sources passes with `GROUP_NATS` 4.5, and failed with 6.5. Why was not traced, so other seeds of that kind may still fail.
