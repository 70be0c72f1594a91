# A pulsed source stayed unlisted under `clear` (partly fixed)

**Found by** the independent tester of the engine.

**How it showed.** A 5 cps source that was on for 10 s a minute got its nearest detector quarantined as `bursting`, and the region stayed `clear`.

**Cause.** In one pulse the other detectors have only 3 to 5 standard deviations, and nothing added the pulses up.

**Fix.** The quarantined detector times the pulses. Each long-term comparison tests all detectors in those seconds against the others (`pulses`).
A source that leads faulty detectors as an alarm must is an `unverified` item. On 17 of 30 sites a detector was quarantined, and none of
them ended `clear`. The item took up to 16 minutes.

**What failed.** With the thresholds of an ordinary excess, 4 of 90 bursting detectors and cables without a source gave an item. Now 1 of 180 does.

**Open.** The item does not alarm. A source between the detectors is neither quarantined nor listed: on the three such sites among the first six, a
pulse has 4.2 to 6.2 standard deviations for an oracle that knows its time and position, and the mean is a quarter of the target.
Twenty pulses would give that oracle 19 or more, so a search over periods could find it. That was not attempted.

**Tests.** `tests/engine/test_pulses.py`. The open case is in `tests/engine/test_open_misses.py`.
