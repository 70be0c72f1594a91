# A source that arrives with a moving one can alarm late

- **Found by:** an independent tester of the regions. 2287582 has it too.
- **Symptom:** A standing source of 10 cps arrives with a moving one of 30 cps, 100 m away. Its alarm took 111 s, and 24 s without the other.
  On the test's site, 5 of 110 seeds take 92 to 113 s, and most under 20 s. With four more sources, one took 249 s.
- **Cause and fix:** Not traced, and none tried.
- **Test:** `tests/engine/test_beside_moving_source.py`, expected to fail.
