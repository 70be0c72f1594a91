# A speed of 2 m/s read 1.5

- **Found by:** an independent check of the tests' history ([bug-loosened-tests.md](bug-loosened-tests.md)).
- **Cause:** Only 8 speeds are tested, and they are 1.35 m/s apart there. A clear source puts all weight on one velocity.
- **Fix:** An update publishes the mean velocity since the newest recorded position that is 12 to 48 s old, if that is within 45% of the tested one.
  The tests of paths are unchanged, and so is a first alarm.
- **Result:** For 30 sources at 1 to 7 m/s (seeds from 3680300, which also chose the baseline), the mean error fell from 0.79 to 0.57 m/s on straight
  paths. With a turn it is 1.12 m/s, and was 1.10.
- **What failed:** The oldest position within 16 to 48 s gave 0.54 m/s on straight paths, but 1.21 with a turn.
- **Since 0.5.0** the velocity is that of the fitted path ([moving-sources.md](moving-sources.md)).
- **Test:** `test_a_moving_source_is_handed_over_with_its_id_and_speed` in `tests/engine/test_incidents.py`.
