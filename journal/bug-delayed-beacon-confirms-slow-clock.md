# A delayed first beacon confirms a slow clock

**Found by** the independent check of the core.

**Symptom.** All detectors restart with wrong clocks while 30% of the frames are held back by up to 2 s. 18 readings are stamped over 2 s off.
In the simulation, 2 of 600 detectors stamp 2 and 6 readings 3 s early, and 3 of 600 in release 2287582. All of them have a clock that is 2.8 to
3 s slow. With 5% of the frames held back, none does.

**Cause** (from the code). `BeaconClock` takes a first beacon within 1 s of the own clock without a second one. A beacon that is 2 s late
thus confirms a clock that is 3 s slow, until two later beacons agree on the step.

A second cause: `BeaconFilter` withholds the timely beacons, which are over 2 s from such a clock, and passes the delayed ones.

**Fix.** A first beacon that leads the clock by over 0.5 s needs a second. A detector does not start to stamp within 15 s of any beacon,
withheld or not, that is over 2 s ahead of its time. Of 1,200 simulated restarts with clocks 2.5 to 3 s slow (seeds 3580300 to 3580311), these stamped early:

| Frames held back | Before | First rule alone | Both |
|---|---|---|---|
| 5% | 9 | | 0 |
| 30% | 261 | 186 | 46 |

**Second fix.** I had concluded that nothing helps if all of the first beacons are late, because the detector then sees what one with a
clock 1 s slow sees. But it need not tell the two apart: no delay puts a beacon ahead, so both clocks are slow by at least the lead.
`read_time` now adds whole seconds from a lead of 0.5 s on, and `bad_clock` is a flag of its own that still needs 2 s. With beacons up to 2 s late,
no first stamp is over 2 s off in 500 generated cases.

My first version followed such a lead at any time. Right clocks then followed a node whose oscillator gained 2 or 5%, and 3 of the 6 tests of
that fault failed. So the rule ends once the clock has agreed with the beacons. A right clock that starts while its node is 0.5 to 2 s ahead
still takes the node's time.

**Cost.** With a clock 0.5 to 1 s slow, the first readings leave after 5.8 s at the median, not 3.1 s. None is lost, and a right clock is unaffected.

**Tests.** `test_a_delayed_first_beacon_*` and `test_a_beacon_that_is_ahead_*` in `tests/protocol/mesh/test_parts.py`, and `tests/protocol/mesh/test_stamping.py`.
