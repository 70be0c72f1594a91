# A source that lifts one detector by less than its level is `clear`

- **Found by:** the fix of [the source between walls](bug-source-between-walls-is-clear.md), which left it as an expected failure.
- **Symptom:** Walls hide a source from all detectors but one, which steps up by 18 cps. The detector was quarantined, the quiet ring excluded a source, and the region was `clear`.
  A target source 17 m from its only detector adds 7 cps, so this was the usual answer for such a source.
- **Cause:** Only a doubled detector, or steps on two masts, got a circle. [An oracle](detectors-that-rise-together.md#what-the-counts-can-show) has under 0.1 nats between a smaller step and a fault.
  A quarantined detector also had to double before a later step counted.
- **Fix:** Every lasting step of a `high` detector keeps its region `undecided` with a circle, until the detector recovers or an operator accepts the circle. The rule for small steps is deleted.
  In a quarantined detector, a step is a lower quartile that is 3 standard errors above the predicted rate.
- **What failed:** Bursts of 25 counts every 10 s pass for a step of 2.5 cps, and so got a circle. The counts can tell those from a source, so a detector whose outliers make up most of its excess has no step.
  Without its step it then returned from quarantine and raised a new suspicion, so such outliers also count as abnormal readings.
- **Result:** Of 60 target sources with 1 to 3 detectors in the line of sight and walls that pass 0 to 30% (seeds from 6861000), none was `clear` after 180 s, which bounds that at 4.9%. 25 alarmed, 34 were inside a circle,
  and one was 0.9 m outside its circle. That includes the 20 with two lit detectors, of which an earlier sample had cleared 1 of 8.
- **Cost:** In 300 scenarios of the `false-alarm` campaign from seed 6863000, stepped, heated and mast faults last 1.0% of all regions' time, and number 13 a week in a city of 20,000 detectors. That is the most
  that they can withhold `clear` if nobody accepts them, where doubled detectors took 0.24%, and 2% is allowed. It counts the faults' durations, and is no run of the engine.
- **Tests:** `test_a_source_that_doubles_no_detector_is_located_and_never_clear` and `test_a_source_that_one_detector_sees_is_located_and_never_clear` in `tests/engine/test_source_behind_walls.py`.
