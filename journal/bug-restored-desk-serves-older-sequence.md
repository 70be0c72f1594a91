# A restored desk serves its backup as the present

**Found by** an independent test of the operator's tools.

**Symptom.** After `restore` onto a new disk, with the region and the other desk unreachable, a sequence fell from 2 to 1 with `is_complete`, and `/api/incidents` was an empty
list over an open alarm.

**Cause.** Only a region without any stored sequence counted as unknown.

**Fix.** A desk that opens a backup stores every region as unknown, until the region confirms it or the other desk gives its position. Two more cases had the same mistake. A desk
that is itself restored no longer vouches for its peer. A desk that restarts in the middle of a refill sees from its stored witness that it lacks decisions.

**Cost.** After a restore onto the same disk, an unreachable region's status and decisions are 503 too.

**Tests.** The last three of `tests/desk/test_refilling_desk.py`.
