# A located source was replaced by one of 7,000 cps, 400 m away

**Found by** the independent check of the engine, and by the campaigns (`hotspot` 2000139, `false-clear` 2000019 and 2000873).

**How it showed.** An incident moved 300 to 400 m off the site, with a statistic of 0, for seconds to hours: for 4 of about 860
single sources, for a tenth of those that arrived in threes, and in rain.

**Cause.** When a whole region steps up and no track explains a fifth of the median step, the engine assumes a distant source.

1. That median was compared with one track. It also holds the other sources, and after 6 s its noise is 0.3 cps.
2. A step that coincided with a known source needed no test of suddenness. Rain then grew until the source explained under a fifth.
3. The real track was merged into the assumed one as its fringe, on their onsets alone.

**Fix.** The sum of the tracks since the step, and of the peaks that the test has found, is compared with the median less
three times its noise. Only a sudden step can have an unknown cause. A fitted track is merged into an unfitted one only by the
attribution test, which reads its counts.

**What failed.** The second change alone left the dry cases: 2 of 30 triples still had a ghost for 20 s or more.
On a fresh seed, the attribution test still replaced one of three tracks for 287 s, because it left that track out of the sum. It now
counts it whenever there are several.

**Later.** The case of a lone track is in `bug-many-sources-taken-for-a-fringe.md`.

**Cost.** A faint fringe of a really distant source is assumed a few seconds later.

**Tests.** `test_sources_that_lift_the_region_together_are_not_replaced_by_a_distant_one` in
`tests/engine/test_simultaneous_sources.py`, and `tests/evaluation/composed/test_recorded_seeds.py`.
