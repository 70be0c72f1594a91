# An obstruction that arrived in rising rain alarmed as it left

**Found by** a user's recording of a first shower, which was listed as a false alarm from unequal rain responses.

**How it showed.** 3.6 cps beside one detector, 190 s into the shower.

**Cause.** That detector read 25% low for 110 s as the rain rose. The two cancelled, so no drop was accepted, and the filter learned a response of
1.4 cps for a level of 39.5 cps. The end of the drop was then a step of 11 cps. A remembered obstruction is tested on the dry level, which had not
changed, so only an unseen one competed, at the open-ground margin of -4 nats.

**Fix.** `engine/time_courses.py` also tests the peak's pattern as a drop from any earlier edge that ends at the onset. Those odds carry the
statistic of an unseen obstruction over to a remembered one. A step beyond the drop still counts for a source, so one that a vehicle leaves behind alarms.

| Shadow in a first shower's rise: depth, duration, half width (20 sites each) | Alarms before | After |
|---|---|---|
| 25%, 110 s, 8 m | 3 | 0 |
| 25%, 200 s, 20 m | 18 | 4 |
| 15%, 150 s, 25 m | 6 | 2 |

**A drop that grows with the rain.** The dip had one depth in cps, but a shadow hides a fraction of the rate, so its end in a shower's peak is higher than its start. It now follows
the fitted field. For the middle row, 5 of 80 fresh sites alarm (seeds from 5120000), against 10. The same 22 of 40 target sources in a first shower's rise alarm, at the same mean delay.

**Open.** In two of those five, the dip led by 4 nats until its bins were merged, after 4 minutes. The last column is not 0. In seed 3430015 the rain field absorbs the drop, and its end still alarms. That case is an expected failure
(`HIDDEN_DROP`).

**Tests.** `tests/engine/test_restarts_and_dips.py`, and the recording in `tests/known_issues/test_open_engine.py`.
