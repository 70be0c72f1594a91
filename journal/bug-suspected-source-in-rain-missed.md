# A suspected source in a shower has no alarm (open)

- **Found by:** the `weather-delay` campaign, seeds 2000405 and 2000537.
- **Symptom:** Sources in covered cells had no alarm in 900 s. At 2450122, 2 of the 4 sources of the first seed and 1 of the 4 of the second have none
  in their run. All were suspected within 90 s.
- **Cause:** At 2287582, the estimate of 2000405 drifted 84 m, off the site, and a nonexistent source of 3,172 cps replaced the track of 2000537.
  Neither was traced again.
- **State:** Open. Both seeds passed with the first version of the joint fit, one source only after 90 s. At cd997cda that source of 2000405 peaks 0.2 nats under the threshold, so it passed by chance.
  The kind remains: on 24 sites that had learned a shower
  (seeds from 4600000), 17 of 240 target sources were suspected and had no alarm in 900 s, and 24 of 240 in a first shower.
- **Lead:** In 7 of 8 traced cases the other detectors' mean squared z was 0.3 to 0.9, so the model's errors were too wide, while the threshold rose by up to 10 nats with the onset's age. Scaling both to the measured
  scatter could find them. It was not tried, because its false alarms need weeks of a city to measure.
- **Test:** `test_each_suspected_source_in_a_learned_shower_alarms` in `tests/known_issues/test_campaign_seeds.py`, an expected failure for 2000405.
