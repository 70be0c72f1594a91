# A strong source that replaced another 85 m away had two incidents

- **Found by:** an independent check of the core, on 2 of 8 seeds.
- **Cause:** The old track moved toward the new one, and settled 41 m from it on a part of its counts. Tracks merged only within 0.7 spacings.
- **Fix:** A weaker track that has moved merges within 1.2 spacings, unless a sum has separated it or the other stood long before. All 8 seeds end with one incident.
- **Test:** `test_a_source_that_replaces_another_nearby_has_one_incident`.
