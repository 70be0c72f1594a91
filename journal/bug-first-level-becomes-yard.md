# The error of a detector's first level turns open ground into a yard

**Found by** an independent check of the core. The release has it too.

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
4. A region's first 3 minutes have no tracks. A bin that is far above the newest one is dropped, with its neighbors in space and time.
   That needs the last three bins to be normal. Without this condition a check's truck, which shaded the last bin, gave 7 false alarms in 12.
5. A checkpoint of the release that has obstruction sites, but no accepted obstruction, loses the sites that end within a day, and its REFERENCE
   is provisional again.

Regions of 12 with an obstruction site, and target sources of 12 without an alarm in 90 s:

| Start | Sites before | Now | Late before | Now |
|---|---|---|---|---|
| No calibration | 12 | 0 | 1 | 0 |
| The same, in rain | 10 | 1 | 1 | 0 |
| 30% of the detectors join | 12 | 0 | 1 | 0 |
| The same, in rain | 12 | 0 | 2 | 0 |
| 4 to 30 join as 20 to 1,000 cps pass | 12 | 0 | 7 | 0 |

**Cost.** An obstruction that grows too slowly to be accepted is not remembered if it does so in a detector's first dry hour.
On 12 seeds each, `yard`, `stacks` and `container` have the same failures as before (measured with fixes 1 to 3).
A checkpoint cannot tell a false site from a real one. An undeclared yard without a standing, accepted obstruction at the upgrade loses its margin
until the next one is seen.

**Regression.** Two checks found that a stack which arrived within the first readings now alarmed as it left: 8 of 19 cases, against none.
`measure_open_ratios` makes the rate before a significant drop the final REFERENCE. That fixed 4 of the 5 cases that they named.
A drop of about 10% after a joining detector's first 50 s still alarms as it ends (4 of 8, against none), because it is within the error of that level.
A 5-sigma test of later rates against the first level fixed none of those, and gave false sites again. Missed sources are worse, so the fix stays.

**Two further causes.**
- An undetected source that stays through a detector's whole first minute is a source in the calibration. The test of
  `bug-removed-calibration-source.md` now compares such slots with their first levels.
- After an uncalibrated start at a shower's peak, the decay counted as dry, so REFERENCE was final too early. A bin no longer counts if the dry field
  has since fallen by 2%. Of 18 such regions 4 had an obstruction site, and now none has. The cost above then lasts until the rain has decayed.
  A calibration file in which the dry field fell by 2% is provisional too. After such files, 1 of 18 target sources had no alarm in 90 s, and now none.

**Tests.** `tests/engine/test_first_levels.py`.
