# A restarted desk sent AllClear for a live alarm

**Found by** a second independent check of the clients.

**How it showed.** A desk was down while its peer recorded `innocent` and the source grew tenfold. At its
start it sent AllClear under a new key. Without its radio, that stayed the last notice.

**Cause.** The peer's records arrive before the regions' decisions, and notices waited only for old
evidence under `catching_up`.

**Fix.** A notice about an explained or closed incident waits until its regions are confirmed and
published, and each peer has been read to its end or has failed. A queued all-clear waits likewise. An
operator's answer at this desk since its start is exempt, because no other desk may be able to send it.
Exempting every record of this desk was rejected: one from before a crash is as stale as a peer's.

**What failed.** The first version took a record for new if the disk had lacked it at the start. A
restored desk gets its own old records back from its peer, so the record's time decides now.

**Cost.** During a region's outage only the desk that took an all-clear sends it.

**Tests.** `tests/desk/test_held_notifications.py`:
`test_peers_all_clear_waits_for_the_regions_decisions_but_an_own_one_does_not`.
