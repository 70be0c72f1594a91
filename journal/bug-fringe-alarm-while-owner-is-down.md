# The fringe of a hotspot alarms while its own region is down (open)

**Found by** the `hotspot` campaign, seeds 3310017 and 3310030.

**How it showed.** A neighbor listed a source of 4 or 10 cps at its border, 200 m or more from a hotspot whose region had no quorum.
It merged within 2 s of that region's alarm, after 149 and 31 s.

**Cause.** Not traced beyond the decisions. The hotspot's own detectors were unread, and the edge of its fringe fits a faint source.
That alarm is the only one that the hotspot has in the outage, so it was not suppressed.

**Test.** Expected failures in `tests/known_issues/test_campaign_seeds.py`.
