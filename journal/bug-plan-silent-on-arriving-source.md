# `plan --counts` was silent on a source that arrived during the counts

- **Found by:** an independent check of the operator's tools.
- **Symptom:** Of 64 sources of 3.5 to 60 cps that arrived at second 300 or 700 of 900, `plan` listed none. Over 3 of them the region then read `clear`.
- **Cause:** It searched only the learned levels. The calibration masks a strong arrival, and a faint one is no peak among the levels.
- **Fix:** `plan` also scores the counts with an uncalibrated region, and prints each incident. That finds 36 of 36 such sources, and 10 of 18 from second 100.
  It listed none in 18 runs without a source.
- **What failed:** Searching the raw means, as `coverage` does, found 17 of the 64.
- **Cost:** Scoring takes about 5.5 times the CPU time of the calibration: 2 s for a region and 6 hours. A false alarm in the counts is printed too.
- **Test:** `test_a_source_that_arrives_during_the_counts_is_reported_once` in `tests/planning/test_plan_command.py`.
