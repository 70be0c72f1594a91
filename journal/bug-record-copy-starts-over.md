# The copy of records started over, and never ended on a slow link

**Found by** an independent test of the clients (CL4, CL5).

**How it showed.** Two desks held 2.9 MB of records, and were linked at 2 Mbit/s. After one restart, a Threat never reached the other desk. Without any fault,
a record every 4 s stalled logins and phones for up to 3.8 s, every 22 s.

**Cause.** A follower went back to record 0 after any error or restart, and a page of 1,000 records of any size had to arrive in 10 s. It also counted as up to date only after
an empty page, which steady use never gives.

**Fix.** A page for a desk ends at 32 kB. The follower keeps its cursor through errors, and stores it with its checkpoints. An offset used to be valid only within one start
of the peer, because a restore or a salvage can reorder the records. The cursor now holds a digest of the records before the offset, so it is valid exactly as long as those are the same.
A page says whether it is the last, and that renews the check.

**Options that lost.** Smaller pages alone end the copy, but a new Threat then waits behind the whole history after each restart: 400 s for 100 MB at 2 Mbit/s, by arithmetic.
A new query parameter for the digest would get 422 from a desk of 0.5.0, so it travels as `epoch`.

**Cost.** One BLAKE2 digest for each record, at a start and in memory. A desk with an empty disk still needs the whole history first.

**Tests.** `tests/desk/test_record_copying.py`.
