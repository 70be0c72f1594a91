# An edit of a known source silenced alarms that nobody had named

**Found by** an independent test of the clients, after 0.5.0 (TL5, TL6).

**How it showed.** An operator extended a registration's expiry during a visit. An earlier visit was then recorded as a Threat, and the present one stayed quiet, although it could be that
source. And at a desk without radio, a wider area silenced an alarm that had already escalated at the other desk.

**Cause.** So that an edit would not make present visitors sound, the desk added every explained incident to the edit's `covers`. That field means "an operator has named this incident",
which exempts it from the test for lost threats, and it has no revision, so it covered decisions that the desk had never seen.

**Fix.** `covers` has only what the operator named. Each desk works out from its own evidence whether the version before the edit explained the incident until then, and only then does the edit continue that.
A violation counts as earlier if it arrived or is dated before the edit.

**What failed.** Comparing times alone lost a visit whose region's clock was ahead of the desk's. The edit's `sequences` now also show that a visit preceded it.

**Left.** Edits that 0.5.0 stored keep their `covers`, since nothing tells the two kinds apart.

**Tests.** `tests/desk/test_known_source_edits.py`.
