# An upgraded desk ignored what operators did at the other

**Found by** an independent test of the operator's tools (OP2).

**How it showed.** Between two steps of the upgrade from 0.4.0, an operator revoked a known source at the only desk that saw its region. Once the district was upgraded,
a source in that area was `explained`, and sounded nowhere.

**Cause.** Desks of different protocol versions refused each other in both directions. The faults that led to that were all those of the older desk, reading newer records.

**Fix.** A desk copies the records of an older peer, which have a released stored format. It still gives that peer none, and says so.

**Left.** A revocation at the upgraded desk does not reach one of 0.4.0, whose code we cannot change, until that is upgraded too. A desk of 0.5.0 answers a request of
another version with an empty page, so the next change of `PROTOCOL_VERSION` must ask with the peer's version.

**Test.** `tests/desk/test_peer_version.py`. Its first case used to require that nothing is copied.
