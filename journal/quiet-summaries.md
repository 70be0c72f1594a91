# Streaming raw counts, or quiet summaries that escalate

## Problem

A streaming detector spends 42 B/s, nearly all of it frame overhead, to report 0.6 B of information
that almost always says "background". Sending a sum every few seconds, and raw counts only on local
suspicion, should save most of that. What does it cost?

## What was built

`experiments/quiet_summaries.py` runs each policy on the same counts, planned trees, radio, codecs
and engine. A quiet detector sends one sum a period. A Poisson CUSUM for +5 cps against its own
5-minute mean makes it stream for 32 s, and the replica then commands all detectors within 80 m to
do the same, because the engine needs neighbors to corroborate. The set-up favors summaries: no
loss, periods aligned with the engine's 8 s blocks, and acknowledgements only once a period.

    OPENBLAS_NUM_THREADS=1 python -m experiments.quiet_summaries 120 6000 3

Engine as of 8522ba0, grid, city threshold. 120 sources of strength 3.5; 6 trials of each other
case. Delays include 1.9 s of transport. "Peak" is the most items that one region had to log in one
second of the 400-detector hotspot (strength 100,000); its replication link carries about 200.

| Policy | B/s a detector: quiet / shower / hotspot | Delay p50 / p95 (s) | Within 90 s, % (95% bounds) | Hotspot delay, median / worst (s) | Peak |
|---|---|---|---|---|---|
| Stream | 42.1 / 42.1 / 42.8 | 33 / 91 | 94.2 (88.4 to 97.6) | 2 / 2 | 100 |
| 8 s sums only | 8.5 / 8.5 / 8.6 | 37 / 99 | 92.5 (86.2 to 96.5) | 4 / 7 | 100 |
| 8 s, escalate at 5 nats | 16.8 / 36.7 / 40.7 | 33 / 91 | 93.3 (87.3 to 97.1) | 2 / 17 | 493 |
| 8 s, escalate at 8 nats | 9.0 / 31.4 / 39.7 | 34 / 94 | 92.5 (86.2 to 96.5) | 2 / 2 | 737 |
| 32 s sums only | 2.1 / 2.2 / 2.2 | 58 / 116 | 85.0 (77.3 to 90.9) | 15 / 26 | 100 |
| 32 s, escalate at 5 nats | 13.6 / 33.6 / 37.7 | 33 / 91 | 94.2 (88.4 to 97.6) | 2 / 7 | 1,815 |
| 32 s, escalate at 8 nats | 2.8 / 27.4 / 36.7 | 37 / 112 | 90.8 (84.2 to 95.3) | 2 / 2 | 2,325 |

No policy raised a false alarm in the quiet or shower trials, which are too few to compare rates.

## Findings

- **Wrong guess:** I expected escalation to cost several seconds on target sources. At 5 nats it
  costs nothing measurable: the nearest detector's CUSUM fires well before the region has enough
  evidence. The price of so low a threshold is that about a third of the quiet traffic stays raw.
- **The saving vanishes when it would matter.** A shower escalates nearly everything, and the
  hotspot everything. Links must be sized for streaming anyway.
- **The hotspot turns into a burst.** All detectors send their open period at once: 5 to 23 times a
  normal second, which is 2 to 12 s of the replication link just as the alarm needs it. The table's
  delays do not include that queue. The engine also first sees a mix of raw and missing seconds;
  some hotspot alarms within 60 m came 7 to 17 s late, and in 1 of 10 earlier trials (32 s, 5 nats,
  an older engine) not within 64 s.
- **Silence becomes ambiguous.** Re-routing within 15 s needs a frame each way every few seconds,
  and frames, not counts, are the cost. The 32 s policies cannot meet that; 8 s only just could.
- The archive would hold sums, so an audit could not recompute an alarm's earlier seconds.

## Decision

Stream. The radio budget is a limit, not a cost, and streaming uses under half of it in any weather.
If detectors ran on batteries, 8 s sums that escalate at 8 nats would be the choice: a fifth of the
bytes in dry weather for about 1 s at the median and 3 s at p95.
