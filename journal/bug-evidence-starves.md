# Evidence packages are incomplete

**Found by** an independent check of the clients' record, in which 35 of 43 packages were incomplete, and by an independent test of the clients.

**Symptom.** In a busy region, a package lacked its readings after 110 s, also without any fault. If a cited detector had missed one second, no retry got further than the first request.

**Causes.**

- Pages of readings had the lowest priority, which gets no air time on a full radio.
- After 8 s without a frame, or 90 s in all, the desk asked the next replica, while the first still had the page queued.
- The desk kept only results that lacked no second, and only for an equal request.

**Fix.** A follower's pages get at least a frame of 120 B every 3.5 s, and a replica that has been heard gets 20 s between frames and 300 s in all. The desk keeps readings by detector and second, and requests only those that it lacks.
It requests an absent reading again for each caller, since a backfill may have brought it, except for a retry within 300 s of a transfer that its caller had abandoned.
The desk also fetches the first alarm's readings and the background when an incident opens.

**Result.** The finder's script of retries, whose timeout is 3 s, had a whole package at the second to fourth request on three seeds. I did not repeat the record of 43 packages.

**What I rejected.** Fetching every incident's evidence. That is about 2.7 kB for each desk, and a busy district opens an incident every 22 s, which would take over a third of its three radios.
So a desk takes 12 readings a second from a region, the strongest incident first, and nothing while a node is down or catching up.

**What remains.** The reserved share carries about 60 B/s from two followers, or 8,000 readings in 110 s. A package whose first and current estimates cite more still needs a second request on full radios.
The leader has no share, so a region that reaches a desk only through a saturated leader sends no evidence.

**Cost.** While a page waits, a follower's other traffic has up to 17% less air time. Each desk adds about 10 B/s to a region that keeps opening incidents, and up to 24 MB of memory.

**Tests.** `tests/desk/test_reading_cache.py`, `tests/desk/test_prefetch.py`, and `test_evidence_arrives_on_busy_radios_within_a_packages_timeout` in `tests/desk/test_backlog.py`.
