# A source that wrapped every counter was misplaced, or taken for a moving one

**Found by** the counter tests. At 70,000 cps and counts modulo 256, 8 of 13 seeds showed it moving, and 4 outside its radius.

**Cause.** Wrapped counts jump at random. The path and change tests took those jumps for a passage or an end, and what was left for new sources.

**Fix.** No path is fitted to wrapped counts. A source that no counter locates stays unchanged while the counts stay doubled, and absorbs later tracks.
In 27 seeds, each has one standing incident that is open at the end.

**What failed.** Quarantining none of the counters, and quarantining all at once, both gave more ghosts. One guard in the reviewer, in place
of the three, failed in two forms. On the cleaned counts, 12 of 20 sources were reported as moving, against 1. On the raw counts, one was restated as 4 cps.

**Cost.** No second source is found in such a region while the first stands.

**Still open.** In 1 of the 27, the first second alone gave an error of 37 m with a radius of 29 m. After the source has left, the
wrapped readings of the counters that were not quarantined can give a wrong estimate, and brief faint incidents. Later changes moved those from seed 3 of the
test to seed 1, the only one of the first 8 that has them.

**Tests.** `tests/engine/test_cleaning_stage.py`; `tests/engine/test_open_verdicts.py` for what is open.
