# A suspicion outlasts the past source that caused it

- **Found by:** a change of the log's entries, with which a backfill arrived 10 s sooner in `tests/region/test_departed_source.py`.
- **Symptom:** The backfill of a visit raised a suspicion, and 2 s later a past source. The region then stayed `suspect` for over 600 s.
- **Cause:** A suspicion ends once the counts after its onset exclude a source. The past source's stay ended later than that onset, so the window held seconds that may have any excess, and had no information.
- **Fix:** The onset that is tested extends to the end of each such stay nearby. A source that arrived during the stay and remains still alarms.
- **Not shown:** The radio case itself did not repeat on the one seed that was rerun, so the cause was reproduced in the engine alone, on 3 of 3 seeds.
- **Cost:** None measured.
- **Test:** `test_a_suspicion_is_tested_on_the_counts_after_a_past_source` in `tests/engine/internals/test_suspicions.py`.
