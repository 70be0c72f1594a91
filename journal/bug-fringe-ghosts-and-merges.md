# Ghosts beside a hotspot, and real sources merged into it

**Found by** the `hotspot` and `beside-hotspot` campaigns.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| `hotspot` 2000062 | The estimate was 77 m off at a radius of 23 m, and 10 times too strong | The first fit had 2 s of readings and chose a wrong attenuation, a local optimum of later fits | The search also tries the site's attenuation |
| `hotspot` 2000011 | A ghost | A detector's size was inferred from its low background, so its normal fringe stood out | The fringe test omits such detectors |
| `hotspot` 2000179 | A ghost | Rain added 4 to 9 cps after the onset, without a variance | An onset in rain has the variance of the responses |
| `beside-hotspot` 2000118, 2000186, 2000373 | A real source was unlisted for 5 to 45 s, then got a new id | It was merged on overlapping onsets, although its counts showed its own step | A track that was found later is merged only by the attribution test |
| `beside-hotspot` 2000444 | The same | That test ignored the size of its excess | It keeps a track that stands out from the scatter |

**What failed.** Adding the variance of the responses in dry weather too lost 4 of 63 companions.

**Cost.** The search for a strong source takes up to twice as long. A detector of inferred size gives no evidence of a companion.

**Test.** `tests/evaluation/composed/test_recorded_seeds.py`.
