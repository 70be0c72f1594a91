# A suspected source in a shower has no alarm (open)

- **Found by:** the `weather-delay` campaign, seeds 2000405 and 2000537.
- **Symptom:** Sources in covered cells had no alarm in 900 s. At 2450122, 2 of the 4 sources of the first seed and 1 of the 4 of the second have none
  in their run. All were suspected within 90 s.
- **Cause:** At 2287582, the estimate of 2000405 drifted 84 m, off the site, and a nonexistent source of 3,172 cps replaced the track of 2000537.
  Neither was traced again.
- **State:** Open. Both seeds passed with the first version of the joint fit, one source only after 90 s. At cd997cda that source of 2000405 peaks 0.2 nats under the threshold, so it passed by chance.
  The kind remains: on 24 sites that had learned a shower
  (seeds from 4600000), 17 of 240 target sources were suspected and had no alarm in 900 s, and 24 of 240 in a first shower.
- **A wrong lead:** In 7 of 8 traced cases the other detectors' mean squared z was 0.3 to 0.9, which suggested that the model's errors are too wide, and should be scaled to it. Over whole regions they are not:
  in the learned showers of those 24 sites, the mean squared z of a step was 0.52 to 2.0, about 0.95 in the median. The traced figure leaves out the largest term and allows for the source's scatter. Scaling to it would only add false alarms.
- **What binds:** Of 10 traced misses in a learned shower, 8 stall at 14 to 27 nats, where rain's threshold is 23 to 32. Two have over 45 nats, but tie with a faulty detector. Only a tenth to a half of a step's variance is counting noise by then.
  [The thresholds](rain-thresholds.md) are what keeps showers from alarming, so they stayed until [the test was closed](closing-the-alarm-test.md), which removed a quarter of such misses. Each of these sources was suspected at its position.
- **The oracle** (`campaign scorecard --parts weather-delay=24 --first-seed 5100000`, at 74c31528) alarms within 90 s on 72 of 96 sources in rain, after it or after a gap, and the engine on 75. It misses 6, the engine 11, and 0.4.0 14.
- **Test:** `test_each_suspected_source_in_a_learned_shower_alarms` in `tests/known_issues/test_campaign_seeds.py`, whose seed 5570017 now passes. One of its four sources was suspected within 90 s and had no alarm, where the oracle takes 30 s.
  In the 28 seeds from 5570000, 4 of 28 sources in a learned shower have no alarm, with this engine and with 0.4.0.
