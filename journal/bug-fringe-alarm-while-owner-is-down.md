# The fringe of a hotspot alarms while its own region is down (open)

**Found by** the `hotspot` campaign, seeds 3310017 and 3310030.

**How it showed.** A neighbor listed a source of 4 or 10 cps at its border, 200 m or more from a hotspot whose region had no quorum.
It merged within 2 s of that region's alarm, after 149 and 31 s.

**Cause.** The hotspot's own detectors were unread, and the edge of its fringe fits a faint source.
That alarm is the only one that the hotspot has in the outage, so it was not suppressed.

The test for an unknown source ran every 12 s, and the counts did not decide. In 3310017 the surroundings rose by 0.7 cps, but a step beat
a ramp by only 2 nats, and 4 are needed. In 3310030 they rose by 0.2 cps under a peak of 4 cps, a third of the least level. Limits that low would
also withdraw a target source at the start of a shower, and were not tried.

Seed 2000139 is no fringe. It alarms 172 s before its hotspot arrives, at the front of a first shower, with 21.0 nats against a threshold of 20.8.

**Test.** Expected failures in `tests/known_issues/test_campaign_seeds.py`.
