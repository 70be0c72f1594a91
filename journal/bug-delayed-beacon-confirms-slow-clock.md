# A delayed first beacon confirms a slow clock (open)

**Found by** the independent tester of the core.

**Symptom.** All detectors restart with wrong clocks while 30% of the frames are held back by up to 2 s. 18 readings are stamped over 2 s off.
In the simulation, 2 of 600 detectors stamp 2 and 6 readings 3 s early, and 3 of 600 in release 2287582. All of them have a clock that is 2.8 to
3 s slow. With 5% of the frames held back, none does.

**Cause** (from the code). `BeaconClock` takes a first beacon within 1 s of the own clock without a second one. A beacon that is 2 s late
thus confirms a clock that is 3 s slow, until two later beacons agree on the step.

**Not fixed.** No attempt was made. Only a round trip bounds a beacon's delay, and a nonce at every start was dropped for its load
([bug-stolen-detector-key.md](bug-stolen-detector-key.md)).

**Test.** An expected failure in `tests/known_issues/test_open_mesh.py`.
