# A parked source's incident jumped to another source, and ended with it

**Found by** an independent check of the core, after an outage (145 m), and by one of the tools in `replay` (130 to 250 m).

**Cause.** An open incident of a source that had once moved counted as lost if its track's `last_s` preceded the new
track. For a standing track that is only the end of its last estimate.

**Fix.** A standing track loses its incident to a new one only while its change test suggests that it has left.

**Result.** A parked source and a past one 145 m away: the incident jumped in 9 of 10 seeds, and now in none. The nine
replays of the second check pass. 40 sources that drive, stop and drive on have 41 ids, as before.

**Test.** `tests/engine/test_parked_source.py`.
