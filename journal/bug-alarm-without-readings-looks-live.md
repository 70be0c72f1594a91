# An alarm without readings looked live

**Found by** the browser check.

**How it showed.** With all detectors stopped, cards had no warning, the counter said "0 Alarm", and a
failed health request left its table unmarked.

**Cause.** The card tested only for `undecided`, each region counted once, and a cached value hid its
error.

**Fix.** Unwatched regions mark their cards, count under Health, and keep their alarms in the counter. A
cached value shows its error.

**Cost.** The counters may add up to more than the regions.

**Tests.** `tests/desk/console/test_outages.py`:
`test_alarm_without_readings_is_marked_and_still_counted`, `test_health_that_cannot_be_reloaded_says_so`.
