# A restarted region alarmed again on its neighbor's departed sources

- **Found by:** an independent check of the core.
- **Symptom:** Sources of 20 and 40 cps stood up to 40 m inside region 1, and left. Region 0 restarted 60 s later, and opened two new ids for them, in 3 of 3 runs.
- **Cause:** The replay had the stored halo readings, but not the neighbor's reports, so its tracks looked unreported.
- **Fix:** [The reports are dated and stored](bug-extra-clear-after-failover.md). The check's script then listed no incident, after a restart or a leader change.
- **Test:** `test_each_replica_meets_a_neighbors_incidents_in_the_same_second` in `tests/region/test_halo_journal.py`.
