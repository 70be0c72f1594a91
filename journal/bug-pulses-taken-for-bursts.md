# A pulsed source stayed unlisted under `clear` (partly fixed)

**Found by** the independent tester of the engine.

**How it showed.** A 5 cps source that was on for 10 s a minute got its nearest detector quarantined as `bursting`, and the region stayed `clear`.

**Cause.** In one pulse the other detectors have only 3 to 5 standard deviations, and nothing added the pulses up.

**Fix.** The quarantined detector times the pulses. Each long-term comparison tests all detectors in those seconds against the others (`pulses`).
A source that leads faulty detectors as an alarm must is an `unverified` item. On 17 of 30 sites a detector was quarantined, and none of
them ended `clear`. The item took up to 16 minutes.

**What failed.** With the thresholds of an ordinary excess, 4 of 90 bursting detectors and cables without a source gave an item. Now 1 of 180 does.

## Between the detectors

There no detector is quarantined, and the mean is a quarter of the target. `pulse_search` now times the pulses in each cell's series of 512 s:
periodic ones by a harmonic sum, and irregular ones by a hidden Markov model. The same test of their shape follows.

| Pulses, on 30 fresh sites | `clear` after 32 minutes, before | After |
|---|---|---|
| 5 cps, 10 s a minute | 10 | 1 |
| 3.5 cps, 10 s a minute | 25 | 10 |
| 5 cps, 10 s every 30 to 90 s | 13 | 7 |
| 5 cps, 4 s every 30 s | 23 | 3 |
| 5 cps, 15 s every 150 s | 16 | 11 |

**What failed.** The Markov model alone left 7 of 30 sites of the first row `clear`, against 9. The harmonic sum alone took 24 of 60 single visits and
passages for pulses, so it must also hold without its two best blocks of 128 s.

**Cost.** About 8 ms for each comparison of 100 detectors. No item in 23,620 comparisons of `false-alarm` (seeds 3508000 to 3508004). Of 360 sites with bursts,
cranes, traffic, rain, gaps or one visit, two got an item. An hour after the last pulse, 4 of 30 items of the first row were still open.

An independent tester of the engine made items with trucks that shade a gate periodically. Requiring pulses to exceed the long-term rates
did not remove them, since the calibration included those shadows, and was not kept. Shadows that began after it made no item on 66 sites.

**Open.** The item does not alarm, and the sites in the last column are missed. Periodic shadows that the calibration includes, and periodic
[interference in up to four adjacent counters](bug-periodic-interference.md), can still make an item.

**Tests.** `tests/engine/test_pulses.py`. The open case is in `tests/engine/test_open_misses.py`.
