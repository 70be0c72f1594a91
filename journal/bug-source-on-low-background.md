# A source never alarmed where the background was locally low

**Found by** the independent check of the client record, on the real cluster. Simulation seed 2002594 had the same cause.

**How it showed.** Four adjacent detectors read 25 cps and the others 35. A 15 cps source among them raised no alarm
in 900 s in 7 of 12 trials, in a covered cell. The region was `undecided` (`obstruction`).

**Cause.** The low levels counted as the shadow of a ship that had stood in the calibration, and the source as its
departure. That evidence had no bound for the shapes of the refined sample, so the ship led by up to 22 nats,
and more counts changed nothing.

**Fix.** On open ground, low levels are no evidence of a wide obstruction: water and lawns lower such an area too.
They can still refute one, and a ship still wins if it fits the steps better. In a yard nothing has changed.

**What failed.** A margin of -4 nats for a ship whenever the onset is known within 30 s made seed 2002594 pass. It
is far less than that lead, and it let a group of counters alarm as it returned from a drop. Ignoring ships above twice
the target was not built: a sudden, flat shadow is fitted as 6 to 22 cps.

**Cost.** Departures of objects that stood in the calibration, on open ground, that alarm before and after:

| Departure | Trials | Before | After |
|---|---|---|---|
| A ship, in 5 to 20 minutes | 30 | 4 | 6 |
| A ship, during a gap | 20 | 6 | 8 |
| A round shadow, at once | 20 | 3 | 4 |

All of 150 sources of 7 to 30 cps on levels 13 to 28% lower alarmed within 90 s. Before, 7 of 60 never did.

**Tests.** `tests/engine/test_low_background.py`, and the `uneven` campaign.
