# Losses and wrong times that remain

**Found by** the simulation, the `chaos` runs and the design of the recovery. Each has a test in `tests/region/test_known_losses.py`
that is expected to fail.

| Fault | Why it remains |
|---|---|
| An undetected rollback, a second node unreachable, and no reachable witness of the last commits | The survivors hold exactly the state of a run with an intact disk (consensus-recovery.md). Waiting in both runs would stop every region in which a node restarts beside a dead one. |
| `resume` at a log gap | The entries exist only on disks that the operator gives up. Until the command, the region waits and loses nothing. |
| Disks lost in turn, each before the previous archive is repaired | The last copy is gone. A link of 200 B/s cannot copy a month sooner, and withholding the vote until then would protect no reading. One avoidable case is fixed (bug-snapshot-deletes-shared-archive.md). |
| Most node clocks wrong, and ahead or for minutes | "All node clocks become an hour fast" and "all clocks were an hour slow, and the nodes' are corrected" give every process the same clocks and messages, so no rule is right in both. The nodes define site time, and a published decision is never rewritten. Readings are re-dated after the correction. Clocks that restart behind are now outvoted for a while (bug-restart-with-clocks-behind.md). |
| A detector restarts within 7 s with a changed clock, and its first beacons are late | Without durable state only a longer guard excludes it, and only for a bounded delay. A guard of about 8 s would discard five more counts at every restart, among them the one or two that this fault loses. It was not built. |
