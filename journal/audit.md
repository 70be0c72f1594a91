# Auditing an alarm

## Problem

An audit should reproduce an alarm and expose a changed reading. The engine's estimate depends on
backgrounds learned over hours, which are not archived, and one count in 3,000 changes no estimate.

## Options

- Archive the engine's state with each segment. That is about a sixth more disk, and it still is not
  exact: the halo's arrival order and each replica's floating point enter the result.
- Put the 48 backgrounds into the alarm: about 48 B, twice on the latency path, so half a second.
- Chosen: separate the two questions. A 16-bit checksum of the cited counts in the alarm (2 B) is exact
  about the readings. A separate, simple estimator says whether they support the alarm.

## What the estimator needed

Recomputed over logged `sqrt(2 * statistic)`, 5% to 95%, on 25 seeds of 400 detectors each:

| Case | Ratio |
|---|---|
| Dry, 600 s of background before the source | 0.96 to 1.03 |
| Source 15 s after the start, those seconds only | 0.17 to 0.72, and strengths off by up to 13 times |
| The same with the plan's calibration | 1.01 to 1.04 |
| Rain (12 seeds) | 0.27 to 1.02 |

So the audit uses the calibration where it has one, and says "not recomputed" rather than "mismatch" when
the background is less certain than the counts. In rain it does not know each detector's response, and
its statistic is only a lower bound. The first plan fetched the background of all 185 slots before the
batches. The cited slots suffice, a quarter of the radio time, and the interval must precede the source's
onset, not the batches, which for an old source contain it.
