# `audit` disputed the strength of an intact alarm

**Found by** earlier checks of `audit`, and reproduced by auditing the alarms of 48 random sites.

**How it showed.** A source of 10 cps was recomputed as 3 to 7 cps, 12 m away, once a stronger one had arrived 90 m from it.
That was 4 of the 168 recomputations.

**Cause.** The audit subtracted each other listed source from all cited seconds, even from those before its onset.

**Fix.** It subtracts another source only from its logged onset on. Both sites that failed now pass.

**Test.** `tests/engine/test_recomputed_sources.py`.
