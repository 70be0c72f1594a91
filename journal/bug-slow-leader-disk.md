# A leader with a slow disk starves its log

**Found by** the independent check of the core.

**Symptom.** With 9 s for each `fsync` of the leader, 14,000 readings were pending after 440 s, and an alarm took 95 s.

**Cause.** A leader applies only what its own disk holds, and appends little while entries are unapplied. Each completed
write reset its 10 s timeout, however far it lagged.

**Fix.** It resigns when its disk lacks an entry 5 s after the followers alone have committed it. That commit proves that a
faster quorum exists. A limit on the age of its writes would instead depose every leader in turn when all disks are slow,
or the only possible one beside a dead node. My first version noted one commit at a time, and so measured one `fsync`, not the lag of two.

**Cost.** One stall of 5 to 10 s on the leader's disk alone now causes an election. If the slow disk is needed for the
majority, the region stays slow.

**Tests.** `tests/region/test_stalled_disk.py`.
