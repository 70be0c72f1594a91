# Pulsed sources, and periodic interference

**Found by** the independent check of the engine.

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

An independent check of the engine made items with trucks that shade a gate periodically. Requiring pulses to exceed the long-term rates
did not remove them, since the calibration included those shadows, and was not kept. Shadows that began after it made no item on 66 sites.

## From an item to an alarm

The item never alarmed, and its test had no full rival. Three or four adjacent counters that each gain 5 to 10 cps for 10 s a minute made an item on 44 of 72
sites, and an alarm on 5. Now the classifier tests the difference between the phases like a step (`pulses`), and its scores add up over the comparisons.

| Choice | Reason |
|---|---|
| A group costs no more than one counter | Interference travels along a cable. |
| Only a uniform field is marginalized | With the rain's patterns, the group's statistic was relative to another null than the source's, and three counters at +10 cps led by +5 nats for a source instead of -4. |
| The choice of the seconds is charged | 9.6 nats for a period, phase and duty cycle, and 6.2 for each irregular pulse. The search's own threshold could then fall from 31 to 23 nats. |
| A shadow must be beaten with the long-term rates | Its shape alone trails a source's by 1 to 3 nats even when it is true. A source also raises the mean, and a shadow does not. |
| The alarm is of a source that has left | The change test would end a standing track between two pulses. The item says that the pulses go on. |
| A group that rose in the last 30 minutes loses its odds for 32 s | Single pulses of interference passed as a source by chance. |

| Seeds from 4620000, 30 minutes of pulses (interference: 20) | Sites | Alarm | `possible_source` item | `clear` at the end |
|---|---|---|---|---|
| 5 cps, 10 s a minute | 20 | 20 | 20 | 0 |
| 3.5 cps, 10 s a minute | 20 | 18 | 19 | 1 |
| 5 cps, 10 s every 30 to 90 s | 20 | 17 | 18 | 2 |
| Interference in 3 or 4 counters | 42 | 1 | 2 | 24 |
| Periodic shadows that the calibration includes | 16 | 0 | 2 | 15 |

The median alarm came after 435 s, at the first comparison.

**Tests.** `tests/engine/test_pulses.py`, `tests/engine/internals/test_pulses.py`.
