# Recorded files of every release

**Problem.** Stored files were tested only as 0.1.0 wrote them, plus one engine state of fcaf8eb. No test opened a desk database of
version 2 or 3, an engine state of version 3, or any node database with an acceptance, just before the engine and the radio change.

**Options.** Building old formats in a test needs no binary files, but then the test shares its author's mistakes about the format.
Running old commits in CI is exact, but needs the history and 100 s of compilation for each. So each release's own code wrote the
files once: 0.3 MB for a stopped cluster, and 40 kB for each engine state.

| File in `tests/compatibility` | Holds |
|---|---|
| `release-NAME.tar.xz` | Plans, master and calibration files, three node and two desk databases, a cursor, and the API's last answers. After 0.1.0 also logins, a revoked and a valid acceptance, a known source's visit, and a moving source on its way. |
| `engine-state-NAME-SCENARIO.msgpack` | A checkpoint, a snapshot and the log, with an open, an accepted and a neighbor's incident: alone, with a moving source, and with a stack, a hot detector and rising rain |

The tests use only commands, the HTTP API and `gammamesh.engine`, so that they outlive a change inside.

**Found on the way.**

- A snapshot (the compact state) that is taken 150 s into a shower loses the split between rain and the standing sources. From that of
  0.4.0, the accepted 10 cps source alarms again under a new id at 25 to 38 cps. From that of 2287582, the open one reads 17 cps. The
  full checkpoints of the same second are right.
- A follower that stops within a second of a commit does not know of it, so `audit` finds that decision only on the other nodes. The
  release's own `audit` answers the same, so the test takes the alarms up to 10 s before the stop.
- A revocation of an acceptance from before 0.4.0 is sent again, to every region that can see its circle.

## The snapshot in rain (open)

The snapshot of fcaf8eb passed until 803371b, which lets a follower review fewer seconds, and since then its 10 cps source reads 18.
That is a regression in this one case; 53369d8 and 8fe8dc2 pass. The test replays the seconds after the snapshot as a follower, so that
commit changes which of them are reviewed. Whether it does harm beyond that was not measured.

The two later snapshots failed before it, so the weakness is older. A snapshot merges the history into 4 bins, and one of them then
probably spans the start of the shower. A draft of the scene for standing sources passed all three files, but its own snapshot still gave 21 cps
in 1 of 20 seeds, where the full checkpoint gave none. That seed had a bin from 66 s before the shower to 62 s into it. It was right with 6, 8 or
16 bins, and wrong without the rounding too. The next thing to try is a merge that keeps the edge at which rain starts.
