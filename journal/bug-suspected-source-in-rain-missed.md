# A suspected source in a shower has no alarm (open)

- **Found by:** the `weather-delay` campaign, seeds 2000405 and 2000537.
- **Symptom:** Sources in covered cells had no alarm in 900 s. At 2450122, 2 of the 4 sources of the first seed and 1 of the 4 of the second have none
  in their run. All were suspected within 90 s.
- **Cause:** At 2287582, the estimate of 2000405 drifted 84 m, off the site, and a nonexistent source of 3,172 cps replaced the track of 2000537.
  Neither was traced again.
- **State:** Open, and not attempted. These seeds [no longer give `clear`](bug-lost-information-as-exclusion.md) after the suspicion.
- **Test:** `test_each_suspected_source_in_a_learned_shower_alarms` in `tests/known_issues/test_campaign_seeds.py`, an expected failure.
