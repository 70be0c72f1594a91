# A source in the last readings of stopped counters never alarmed

**Found by** a rerun of `stranded_readings.py`. The engine of 2287582 alarmed on the same counts.

**How it showed.** 35 cps stood for the last minute before a region's counters stopped, during a cut. The readings arrived 10 minutes
later, and the region stayed at `suspect`.

**Cause.** The test of the present accepted the source from the first detectors' readings, while the test of the past waited for the
rest. Its estimate used the last 240 s, which had no reading. An incident with nothing to cite is not published, and the later tests took
the source for known.

**Fix.** If the readings around a track are over 2 minutes old, its window ends with them. All four test cases alarm within 25 m.

**Still open.** Three of them keep the strength of the first detectors' readings, 5 to 10 cps. No fix was tried.

**Test.** `test_a_source_in_the_last_readings_of_stopped_counters_alarms` in `tests/engine/test_backfill.py`. The strength is the expected failure after it.

[Reruns](late-reruns.md) have since replaced this fix, and its test cases pass.
