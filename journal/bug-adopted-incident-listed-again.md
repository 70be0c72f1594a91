# A later leader listed an adopted incident again

**Found by** the work on the region package, in simulated clusters. A check had seen one `past_source` ghost after all nodes restarted.

**How it showed.** A 40 cps source arrived while its region was down, and the neighbor listed it 50 m off. The region returned, took over the id, and
ended the incident when the source left. The next leader published it again as `past_source`, in 2 of 8 seeds.

**Cause.** A follower found the source in its own counts, and made a second track from the neighbor's estimate, too far away to match. That track
kept the id when the log moved the incident. The true track stayed a suspect, and a new leader lists the suspects of the last 15 minutes.

**Fix.** If a newer record of a standing source does not match the track that came from a report, the incident takes the unnamed track that it does
match. All 8 seeds pass. No format changes.

**Failed attempt.** Matching only ended tracks, in `match_past_record`, repaired a follower but not a replay, in which the wrong track was still live.

**Test.** `tests/region/test_adopted_incident.py`.
