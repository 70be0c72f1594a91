# A stack that arrived after the calibration can alarm as it leaves (open)

**Found by** the `yard` and `stacks` campaigns.

**Cause.** In all four seeds a stack had stood there in the calibration, and left first. That rise alarmed, or was quarantined as `high`. The next
stack restored the calibrated level, so it ended that incident or quarantine, and no obstruction was ever seen. Its departure is then an unseen one.

**The oracle** knows the true shadow, its time and every level, and tests it against the likeliest point source, with the engine's initial drift.
These are its expected nats. A miss probability of 0.001 needs 6.9.

| Seed | Highest steps (cps) | Age at the alarm | Nats by then | After 90 s | After 900 s |
|---|---|---|---|---|---|
| `yard` 2000027 | 32, 3.0, 1.8 | 102 s | 1.3 | 1.2 | 10.8 |
| `stacks` 2000049 | 2.4, 0.9, 0.7 | 1,790 s | 5.9 | 0.4 | 3.6 |
| `stacks` 2000080 | 7.4, 2.4, 0.9 | 56 s | 0.4 | 0.7 | 6.6 |
| `stacks` 2000113 | 2.0, 1.4, 0.3 | 395 s | 0.3 | 0.1 | 0.6 |

The first row takes the whole step from the start of its ramp. In the last two, the same counts are those of a source that comes, goes and returns.
Only a higher margin prevents these alarms, and `yards.md` has its price in real sources.

**What failed.** In a yard, remembering the level of an ended `high` quarantine as open ground. In 2000027 that raised the remembered departure
from 57 to 89 nats, against the source's 100, and the alarm stayed. The quarantine had measured its step early in a ramp of 575 s.

`stacks` seed 0 has three alarms of stacks that were never seen to arrive. A margin of 0 nats instead of -4 on open ground removes one,
and [delays real sources](bug-stack-alarm-stays-beside-source.md).

**Tests.** Expected failures in `tests/known_issues/test_campaign_seeds.py`.
