# After a power loss, a region opened a second id for its neighbor's source

- **Found by:** an independent check of the core.
- **Symptom:** All nodes lost power within 256 s of a border source's alarm, and the other region returned first. The desk listed two incidents for 150 of 150 s.
- **Cause:** The replay of the log found the source, and had no report of the neighbor's incident.
- **Fix:** [The reports are stored](bug-extra-clear-after-failover.md), each with the next write. The check's script now gives 0 s.
- **Cost:** One transaction on the `halo` table for each change of a neighbor's incidents.
- **Test:** `test_a_neighbors_incident_is_stored_at_once` in `tests/region/test_halo_journal.py`.
