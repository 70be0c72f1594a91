# Sources within 1.8 spacings shared an incident, and a faint one beside a stronger one was silent (partly fixed)

**Found by** the trials of [the sum of sources](bug-strong-sources-fitted-as-one.md) and of [parked sources](bug-frozen-track-between-parked-sources.md).

**Cause.** The sum located both sources, but none within 1.8 spacings of another could be certain. And it chose its scatter from the residuals
of a fit that still lacked the faint source, which widened them.

**Fix.** Sources are separate from 1.2 spacings on, if a pair within 1.8 beats one shielded source. The scatter is chosen after each search,
down to 1.25 times the lowest that the fringe's fit considers.

| Sites (seeds from 3573000; a scatter of 2, 8 and 15%, and none if parked) | Before | After |
|---|---|---|
| Two sources arrive 50 to 72 m apart; one is unlisted or over 25 m off | 20 of 30 | 0 |
| Two park that far apart; the same | 17 of 20 | 0 |
| 4 cps arrive 78 m from 35 cps; unlisted | 18 of 45 | 9 |
| The same; not an `unverified` item either | 12 of 45 | 1 |

**What failed.** The narrower scatter split a parked source's lobe further, so that the weaker part was uncertain and the pair went untested.
Every part is now tested.

**Cost.** Of 90 unevenly shielded sources, 10 make an item, against 7. One gets a second incident, as before.

**Open.** The faint source at 78 m is still unlisted on 9 of those 45 sites, and on 2 of the test's first 8 seeds.
While two sources converge, one track ends or merges, so 13 of the 20 parked pairs have a third id. Among 6 to 8 sources that
arrive together, a weak one can be unlisted. 5 cps at 215 m from 5,000 cps are still unlisted.

**Tests.** `test_two_sources_that_arrive_together_60_m_apart_are_listed`, `test_two_sources_that_park_70_m_apart_have_two_incidents` and
`test_a_faint_source_that_arrives_with_a_stronger_one_nearby_is_listed`. The open cases are in `test_open_tracks.py` and `test_open_misses.py`.
