# A repaired archive ran ahead of its replica's log

**Symptom.** Seed 456 of `simulate` failed at 9fe9ffb1: an archive held 30 readings that its replica had not applied.

**Cause.** The replica had installed a snapshot at entry 70, and asked a peer for entries 65 to 70. The peer sent its whole segment, through entry 128, while the slow replica had applied
only 123. The readings were committed and right, but a read could return readings that the replica's own decisions did not count yet.

**Fix.** A replica discards a segment that ends after its applied entry, and asks again a minute later. Cutting the segment would also work, but needs a second encoder for a rare case.

**Test.** `tests/region/test_repair.py`.

## A snapshot at every checkpoint

Seed 363 at 0253e4d1 never finished its repair. With the campaign's `tail_bytes` of 0, a follower that had lost an entry just before a checkpoint found it compacted, and got a snapshot. That left a gap
in the peers' open segment, which they serve only 256 entries later, when the same happened again. A leader now keeps the entries that a follower within 16 entries lacks. A deployment's 32 kB tail already covered that.
