# Several strong sources got healthy detectors quarantined as `overloaded`

**Found by** a sweep of sources that arrive together.

**How it showed.** With six sources of 100 cps, 9 of 14 sites had 6 to 43 detectors quarantined, and 13 of 84 sources were never listed.

**Cause.** In its first seconds, a ring of peaks around low readings fits one source of thousands of cps among counters that wrap near 200 cps.
That estimate quarantined the detectors inside the ring, which were the ones that refuted it. They return only at their background.

**Fix.** Wrapped counts have the variance of their true rate, and clipped ones have none. If 8 s of the suspected counters are Poisson counts,
and no counter reads the 1,500 cps at which one can fold back, they are not overloaded, and an earlier quarantine is withdrawn at the page's end.
The sources are then separated. On those sites all 84 are listed within 90 s, without a quarantine.

**What failed.** Waiting for the dispersion before the first quarantine. Among real 8-bit counters, 4 of 75 sources then got a second incident, against none.

**Fixed later.** After this fix, of four sources of 300 cps that arrived together, about half were unlisted, and six of 1,000 cps were one misplaced incident.
Of nine of 100 cps, 7 of 126 were unlisted. The cause was in [their separation](bug-strong-sources-fitted-as-one.md), and that file has what remains.

**Tests.** `tests/engine/test_simultaneous_sources.py`.
