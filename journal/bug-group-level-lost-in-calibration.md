# Counters that dropped together in the calibration learned their low level

**Found by** the work on the classifier, when an existing test failed after the fix of `bug-source-on-low-background.md`.

**How it showed.** Twenty adjacent counters dropped to 45% after 5 of 15 minutes of calibration. Five of them kept no reading,
learned the low rate afterwards, and alarmed as they recovered: 2 of 40 sites at 2287582. On others a ship had explained them.

**Cause.** The first period was chosen as their level, less the rain that their neighbors showed. Those neighbors were still
compared with their own low levels, so that was 13% of rain. Against the result, every period was an outlier.

**Fix.** The rain of that period is measured again once all levels are corrected. None of 40 sites alarms.

**What failed.** Repeating the choice of levels: the first period was no longer an outlier, so nothing changed.

**Cost.** Two more comparisons of a calibration's periods.

**Test.** `test_a_large_group_that_returns_from_a_drop_raises_no_alarm` in `tests/engine/test_counter_groups.py`, whose case
`low-calibration-1` fails without it.
