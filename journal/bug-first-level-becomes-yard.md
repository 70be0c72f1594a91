# The error of a detector's first level turns open ground into a yard

**Found by** an independent tester of the core. The release has it too.

**How it showed.** Without a calibration, 12 of 36 target sources had no alarm in 90 s, and `covered_fraction` fell as low as 0.01, under `clear`.
Detectors that joined after the calibration did the same, above all if a source passed them in their first minute.

**Causes.** Each left a slot's REFERENCE too high. `Yards.record_deficits` then recorded an obstruction there for 24 hours.

1. `find_open_levels` took the highest filtered level, and the first few are mostly noise.
2. The first REFERENCE has a counting error of 2.3% at 30 cps, and in rain that of an unknown response. Only a 7-day memory lowered it.
3. The first level was net of standing sources, but not of passing ones.

**Fix.**

1. A level that is less certain than `open_level_sd` counts with its lower bound. That also covers a detector that returns after a long outage.
2. A first REFERENCE is provisional until 1,800 dry seconds are verified, and is then replaced by the filtered level. Until then a deficit
   against it is no obstruction. Moved and replaced detectors take the same path. The state has the new field `pending_exposures_s`.
3. The first level weights each bin as the smoother does, so a slot learns after a tracked source has passed.

Regions of 12 with an obstruction site, and target sources of 12 without an alarm in 90 s:

| Start | Sites before | Now | Late before | Now |
|---|---|---|---|---|
| No calibration | 12 | 0 | 1 | 0 |
| The same, in rain | 10 | 1 | 1 | 0 |
| 30% of the detectors join | 12 | 0 | 1 | 0 |
| The same, in rain | 12 | 0 | 2 | 0 |
| 4 to 30 join as 20 to 1,000 cps pass | 12 | 0 | 7 | 0 |

**Cost.** An obstruction that grows too slowly to be accepted is not remembered if it does so in a detector's first dry hour.

**Tests.** `tests/engine/test_first_levels.py`.
