# A dead desk blocks a recovery

**Found by** the design of the witness recovery, and shown on real processes by the independent check of the client record.

**Symptom.** One node is dead, a second restarts and a desk is down. The region reads `no_quorum` until the node or the desk returns,
and `resume` is refused.

**Why it cannot resume by itself.** Compare two runs. In one, B's disk is intact. In the other, A and B committed an alarm while C was cut
off, only the dead desk received it, and B was then rolled back by a disk snapshot. B, C, the mesh and the other desk hold the same
state in both, so a timeout would silently reverse a published alarm in the second. Only a counter that no rollback restores could tell
them apart. A node has no such counter across a reboot, so that case has no fix.

**Fix.** The wait is now a log gap, which pages at once, names the node, and ends by `resume`. That also lets a new region start while a desk is
missing. The desk reconciles when it returns, as after any `resume`.

**A restart of the process alone** needs no operator. After each commit the replica writes its term, last position and generations to a file in `/run`,
before it acknowledges anything. A disk that equals this mark is intact, and with an intact disk rule 3 is plain Raft, which the model check confirms with witnesses
that report nothing. Three details keep it safe:

- The test is equality, because a log's last position can fall when a leader overwrites it. A crash between the commit and the mark only costs the shortcut.
- A replica writes a mark only if its own start had one, or once its disk has reached the floor and term of its recovery. Otherwise a second restart would vouch for a rolled-back disk.
- The mark only waives the witnesses. It does not skip the poll, and witnesses that do answer still count.

A copy of the disk that ran on another machine is the one thing that the mark cannot see, so it expires after 5 minutes.
That is no new risk. A valid mark makes a restart equal to a pause of the process, and a process that is paused while a copy of its disk runs
elsewhere does not wait for witnesses either. Two running copies of one node are outside the failure model.

**Cost.** After a reboot, an operator has to act.

**Tests.** `test_a_region_that_lacks_a_node_and_a_desk_*` and `test_a_disk_mark_*` in `tests/region/test_log_gap.py`; the unattended reboot is expected to fail.
