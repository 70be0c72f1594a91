# A fault or a departing truck near a source's arrival was a second incident

**Now.** [The scene](scene-fit.md) replaced the modules named below, and the tests that were expected to fail pass.

**Found** in a control sweep of [another fix](bug-close-sources-share-incident.md).

**How it showed.** A source arrives, and elsewhere counters step up within a minute, or an obstruction leaves within 10 s. With showers as the
fourth case, 33 of 80 sites (seeds from 3573000) got a second incident.

**Cause.** The search for companions took the mean since the arrival, without dating the peak, against rates that held the obstruction's shadow.

**Fix.** A peak with a later step is left to the classifier, as in the sum. A shadow that began in the last 400 s, or has ended, counts as uncertain.
10 of 80 remain, all with faulty counters.

**Test.** `test_a_change_without_a_source_is_no_companion`; `tests/engine/test_open_misses.py` for the rest.
