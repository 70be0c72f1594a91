# A backfill listed a departed source as present

**Found by** the check of the core.

**How it showed.** Two sources stood 140 m apart, and the detectors around the second were cut off. Both left. When the late readings
arrived, the region alarmed on the first source again, and cited seconds after its departure.

**Cause.** The fringe test averages each step up to the present, which diluted the second source until it passed for a peak of the
first one's fringe. The caller looked for that cause only among the live tracks. It took the ended one for an unknown source,
discarded the second track, and added a standing copy of the first.

**Fix.** `find_unknown_cause` does not return a track that has ended.

**Test.** `tests/engine/test_backfill_beside_ended_source.py`.
