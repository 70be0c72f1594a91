# Two parked sources shared one frozen, moving incident between them

**Found by** an independent check of the operator's tools, with `replay`: 17 of 110 pairs that parked 40 s and 136 m apart. The release has it too.

**Cause.** A course is one source's path. A second source's counts pulled it between both, at up to five times the strength, and the passages of that
course hid the second step from the background model. No fit agreed with the course, and a track settled only with a new estimate.
Where it did settle, its standing excess absorbed the other source. Two moving tracks also blinded each other, and the weaker one ended.

A single source stayed `is_moving` too: beyond the site's edge, where no fit succeeds, and if it was so strong that its course had no variance and
alternated between two cells.

**Since 0.5.0** each source has a path of its own ([moving-sources.md](moving-sources.md)), which closed the cases under "Still open" that have a test.

**Fix in 0.4.0.** `parked_sources.py` tests the last 45 s at each page's end, until 90 s after the last passage. If both halves have the same counts, it fits
them as a sum of sources, and each gets a standing track. A course that rests for 90 s settles without a fit, and its error is at least a cell's.

**What failed.** A shower that begins under the passages is not in the rain field. Its peaks became four ghosts at 1 of 80 sites, and an allowance
in proportion to the field changed nothing. A fixed 3% of the background left one ghost, and 10% lost a source; it is 5%.

An independent check of the engine found that the first version split a shielded source in two. The sum now has the rivals and the overloaded counters of
simultaneous sources, and each certain source must also beat one shielded source between it and its stronger neighbor.

**Result.** Of 100 fresh pairs (seeds from 3518000), none has an unlisted source; 17 had. One keeps a third incident where it entered the site, as before.
No rate changed on 236 paired campaign seeds, which were run before that last rival was added.

**Still open.** Sources that park within 70 m [now have two incidents](bug-close-sources-share-incident.md), but often a third id.
A few in a rising shower shared an incident, which was not measured again. A source that is first fitted as standing
beyond the site's edge can leave that incident behind.

**Tried for the incident beyond the edge.** A moving track whose course leads back to a fading, distant incident continued it. Of 24 sources of 600 to 5,000 cps
that drove in (seeds from 3680400), 1 kept a duplicate for over 60 s, against 2. But the distant track outlived the merge, and in the test it opened two further ids. It was undone.

**Wrong guess.** That settling the track would do: it then stands between the sources.

**Tests.** `tests/engine/test_parked_source.py`; `tests/engine/test_open_tracks.py`.
