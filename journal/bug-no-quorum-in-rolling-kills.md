# No quorum while nodes are killed in turn

**Found by** a run at an accelerated `--speed`: the next node was killed every 20 s and restarted 10 s later, and no quorum formed until that stopped.

**Cause.** In the simulation, which has no start-up time, the region commits in every period with 10 or 15 s of downtime. With 22 s it never
does. So the likely cause is start-up, which the speed multiplies. Then the three nodes never run together, each restart needs
the witness recovery, and its 20 s poll of the mesh is longer than the 18 s that two nodes share.

**Fixed for restarts of the process**, by the [disk mark](bug-dead-desk-blocks-recovery.md): all 9 periods have commits.

**Not fixed for reboots.** The poll is the time that detectors of the dead node need to re-route and report its last commit. Shortening it would risk
acknowledged readings after an undetected rollback. Keeping a peer's answer across another peer's restart is safe with three replicas, but
on paper it gives no two voters at once.

**Tried.** With a poll of 14 s, 2 of 9 periods have commits, and with 8 s all do. Neither lost an entry in 20 undetected rollbacks on 9
detectors at 10% loss. But those detectors are near the nodes, and a re-route may take 15 s, so 8 s would give up the guarantee for witnessed commits.

**Tests.** `test_a_region_commits_while_its_nodes_are_killed_in_turn*` in `tests/region/test_log_gap.py`; the case of 22 s with reboots is expected to fail.
