# The fringe of a hotspot alarms while its own region is down (open)

**Found by** the `hotspot` campaign, seeds 3310017 and 3310030.

**How it showed.** A neighbor listed a source of 4 or 10 cps at its border, 200 m or more from a hotspot whose region had no quorum.
It merged within 2 s of that region's alarm, after 149 and 31 s.

**Cause.** The hotspot's own detectors were unread, and the edge of its fringe fits a faint source.
That alarm is the only one that the hotspot has in the outage, so it was not suppressed.

The test for an unknown source ran every 12 s, and the counts did not decide. In 3310017 the surroundings rose by 0.7 cps, but a step beat
a ramp by only 2 nats, and 4 are needed. In 3310030 they rose by 0.2 cps under a peak of 4 cps, a third of the least level.
Seed 3640013 is alike: 3.8 cps for 78 s, 250 m from a hotspot of 900 cps whose region was down.

**What failed.** A lead of 1 nat over a ramp, and a level of 4% of the peak instead of 15%. Seed 3640013 passes, and the other two keep their ghost.
Of 120 fresh `simultaneous` runs (from 3691000), two more got a second id, and one (3691622) lost a plain source under `clear`. None of 50 fresh
`hotspot` runs had a ghost, with or without it. It was not kept.

Seed 2000139 is no fringe, but a false alarm in a shower. It alarms 172 s before its hotspot arrives, at the front of a first shower, with 21.0 nats against a threshold of 20.8.
The field is still dry then, so 1 nat more in rain changes nothing. With 1 nat more in dry weather the seed passes, but every alarm is later: of 100 target
sources (from 3692000), 98 instead of 99 alarmed within 90 s, at a median of 28 s instead of 26.5. That moves the budget for one seed, and was not kept.

**Test.** Expected failures in `tests/known_issues/test_campaign_seeds.py`.
