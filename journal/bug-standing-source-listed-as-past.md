# Late readings list a standing source again, as a past source (two causes fixed)

**Found by** a run at full size: 4 of 70 `past_source` decisions gave a second id to a source that was already listed. In the one that was read closely,
the standing source's `first_s` had moved from 2,104 to 2,204 s, and the new incident covered 2,113 to 2,199 s at the same point.

**Tried,** on small sites with a source that doubles, or that another passes:

| The engine that scores the late readings | Sites on which a past source repeats the standing one |
|---|---|
| The leader itself, with timely reviews | 0 of 36 |
| A leader that falls behind by 10 to 70 s, several times | 0 of 16 |
| A follower that has adopted the decisions | 0 of 16 |
| One restored from a snapshot | 4 of 16 |

**Cause, after a snapshot.** A rerun matches its findings to incidents by their trails, and `export_compact_state` dropped the trails. The last decision restores only the time since the source's last change,
so a finding from before that matches nothing. With the trails copied into the snapshot, the test's seed has one id. Whether the regions of the full-size run had been restored from snapshots was not checked.

**Fix.** A snapshot keeps the longest segment of each of its incidents' trails, which for a standing source is its stay. The 16 sites were not run again.
Any other cause of the full-size cases is unknown.

**Test.** `tests/engine/test_backfill_after_snapshot.py`, whose case with a snapshot failed before.

**A second cause: another source's positions in the trail.** An accepted source was listed again in two live runs, and in 2 of about 40 small sites with a brief source in the same outage.
The rerun's finding of that brief source, 64 m away, matched the incident, and its positions were added to the incident's trail. In each second a trail counts only for the nearest finding, which was now that one.
The standing source's own finding then matched nothing, and got a new id. A finding that does not replace the incident's track now adds only the seconds that the trail lacks.
`tests/engine/test_accepted_backfill.py` failed before. The brief source still counts as that incident, and the full-size run has not confirmed the fix.
