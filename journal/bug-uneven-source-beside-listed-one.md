# An unevenly shielded source beside a listed one makes a ghost, or takes its id

**Now.** [The scene](scene-fit.md) replaced the modules named below, and the tests that were expected to fail pass.

**Found by** an independent check of the engine, with `replay`, on 2 of 126 sites. Reproducing them showed the third case.

| How it showed | Cause |
|---|---|
| 180 cps arrive 65 m from 29 cps, and get a lasting ghost of 18 cps 55 m away. | The narrowest scatter of [the sum of sources](bug-close-sources-share-incident.md) fits a lobe as a source. |
| 175 cps double in rain, 82 m from 163 cps. They merge into one moving source for 40 s. | It needs that scatter too. The rest was not traced. |
| 180 cps arrive 65 m from 30 cps, and take over its id. The weaker is unlisted 100 s later (2 of 104 sites). | Not traced. It predates that scatter. |

**Attempts.** Without the narrowest scatter, the first two are right. With a separation of 1.8 spacings, the first is. Neither was kept: both undo
a part of a fix for silent misses (12 of 45 sites before it, 1 after), which are worse.

**Test.** `tests/engine/test_open_misses.py` for the third case. Over 100 similar synthetic sites showed no ghost, so the first two use the check's
sites, in `tests/known_issues/test_open_random_sites.py` (expected to fail): `test_an_unevenly_shielded_source_beside_a_listed_one_is_listed_once`
and `test_two_listed_sources_do_not_merge_when_one_doubles_in_rain`.
