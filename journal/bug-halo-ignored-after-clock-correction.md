# After a clock correction, regions ignored their neighbors' incidents

**Found by** an independent test of the core.

**How it showed.** All node clocks were 1 h ahead, and were corrected. A source on a border then had two incidents that stayed, and no neighbor was reported as dropped.

**Cause.** `HaloSubscriber` orders a neighbor's updates by their site time. The last one from before the correction was an hour ahead, so every later one was discarded as older, for that hour.
The time of the last counts had the same fault, and so the subscriber did not notice that its copy was outdated.

**Fix.** A stored time that lies in the region's future orders nothing. It was timely when it was accepted, so site time must have stepped back since.

**Cost.** None. No message changes.

**Test.** `test_a_source_beside_a_border_has_one_incident_after_all_clocks_were_ahead` in `tests/region/test_region_time.py`.
