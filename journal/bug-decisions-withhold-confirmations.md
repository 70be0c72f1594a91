# Every uncommitted decision withheld the region's confirmations

**Found by** an independent comparison of the tests with those of 0.4.0: a test of a status under late commits had been changed to start only once the region was `clear`.

**Cause.** A leader confirmed no poll while any decision or scoring lag awaited its commit. A starting or busy region nearly always has one, so it read `no_quorum` although its log advanced.

**Fix.** An uncommitted entry is concurrent with the poll, so a confirmation without it is right. The wait is only there so that a status hides no danger that the leader knows of.
It now applies to an entry that can end a `clear`, opens an incident or corrects the time, and to those that a new leader inherits.

**Cost.** A catch-up no longer yields to an update of a known incident.

**Tests.** `tests/region/test_overloaded_radio.py` has the restored test, and the one that a new incident still withholds confirmations.
