# Real detectors kept the backgrounds of simulated ones

- **Found by:** an independent tester of the operator's tools, as a lead.
- **Symptom:** 64 simulated detectors learned 30 cps, and real ones took over by `plan --revise --hosts`. With real levels near 20 cps,
  a source of 5 cps had no alarm within 200 s in 10 of 10 seeds. Near 45 cps, 8 of 10 had a false alarm.
- **Cause:** Only the site file decided whether a detector keeps its slot.
- **Fix:** A detector that gets its first `detector` row has a new slot, and so has every real one when `[desk] exercise` is unset.
  Both figures are now 0. A split or a small move in that revision is refused, because the engine would continue the level through it.
- **Cost:** An exercise on live counts also ends with new backgrounds. A region that relearns all its levels is slower at first than a new one:
  a source that came after 700 s had no alarm within 200 s in 8 of 30 seeds, against 0.
- **Still open:** The engine compares the new levels with the simulated ones, which made an `unverified` item in 50 of 50 seeds.
  Without that comparison it was 3 of 30. For the same reason an incident that is open at the change stays open: in 8 of 8 seeds, against 1 before.
- **Test:** `tests/planning/test_simulated_backgrounds.py`.
