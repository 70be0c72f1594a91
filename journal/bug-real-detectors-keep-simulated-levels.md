# Real detectors kept the backgrounds of simulated ones

- **Found by:** an independent check of the operator's tools, as a suspicion.
- **Symptom:** 64 simulated detectors learned 30 cps, and real ones took over by `plan --revise --hosts`. With real levels near 20 cps,
  a source of 5 cps had no alarm within 200 s in 10 of 10 seeds. Near 45 cps, 8 of 10 had a false alarm.
- **Cause:** Only the site file decided whether a detector keeps its slot.
- **Fix:** A detector that gets its first `detector` row has a new slot, and so has every real one when `[desk] exercise` is unset.
  Both figures are now 0. A split or a small move in that revision is refused, because the engine would continue the level through it.
- **Cost:** An exercise on live counts also ends with new backgrounds. A region that relearns all its levels is slower at first than a new one:
  a source that came after 700 s had no alarm within 200 s in 8 of 30 seeds, against 0.
- **Second fix:** The engine still compared the new levels with the simulated ones. That made an `unverified` item in 50 of 50 seeds, and kept an open
  exercise incident open in 8 of 8, which the desks then report as `Actual`. The plan now marks those slots `is_simulated`, and they are no predecessors.
  A source that rests on them ends, and its position is `unverified`, unless the differences between the new levels show it.
  On seeds from 3631000, 0 of 10 sites without a source have an item, and 0 of 50 incidents of 5 to 300 cps stay open or get a successor.
- **Its cost:** A real source that stands through the change keeps its incident in 19 of 20 cases if the detectors restart together, and in 1 of 10 if they
  do so over 200 s. It is otherwise `unverified`. A detector's entry in a plan has one more field, which earlier releases ignore.
- **Lead, no fix possible:** A further check saw `clear` over a real source of 10 cps that stood when real detectors replaced simulated ones. No count from before it
  exists, so it is a [source in the calibration](calibration-peaks.md). On the same counts (seeds from 3700000, levels that differ by 15%), a new region does no better:

  | `clear` after 25 minutes, of 12 | 5 cps | 10 cps | 30 cps |
  |---|---|---|---|
  | After simulated detectors | 11 | 8 | 0 |
  | A new region | 9 | 8 | 0 |
  | After an exercise on live counts, in which the source arrived | 0 | 0 | 0 |

- **Test:** `tests/planning/test_simulated_backgrounds.py`.
