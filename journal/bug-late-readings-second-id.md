# A source in late readings got a second id

**Found by** the `false-clear` campaign, seeds 2000661, 2001193 and 2001531.

**How it showed.** One standing or past source was listed under two ids that were never merged.

**Cause.** A track's `first_s` and `last_s` bound its cited readings, but three comparisons took them for its arrival
and departure. With a backlog, above all one that arrives newest first, the cited readings are a small part of the stay.

**Fix.** `Track.get_possible_stay` widens both by the spans of the track's changes. A past track also explains earlier
readings within 1.2 spacings of it.

**What failed.** The spans alone left seed 2001193: its change had already been committed. No lower bound within 3 spacings
passed too, but would hide another, earlier source up to 117 m away.

**Cost.** Two visits to one position within one backlog are one incident.

**Test.** `tests/evaluation/composed/test_recorded_seeds.py`.
