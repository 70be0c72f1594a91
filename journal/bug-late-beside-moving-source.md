# A source that arrives with a moving one can alarm late (open)

- **Found by:** an independent tester of the regions. 2287582 has it too.
- **Symptom:** A standing source of 10 cps arrives with a moving one of 30 cps, 100 m away. Its alarm took 111 s, and 24 s without the other.
  On the test's site, 5 of 110 seeds took 92 to 113 s, and most under 20 s. With four more sources, one took 249 s.
- **Cause:** A passage makes the background model discount each detector by the most that the course can add there. Measured steps raised that
  up to threefold, so the standing source's own counts masked it until the other was about 200 m away.
- **Attempt:** Steps raised the bound only until the track has an id.
- **Result:** With no raise at all, none of the 110 seeds takes over 90 s, and 7 take over 40 s (9 did). With the attempt, the five late seeds pass. Of 60 unevenly shielded moving sources of 20 to
  3,000 cps (seeds from 3680200), the same 2 get a second id with and without it. The case with four more sources was not repeated.
- **Undone:** An independent tester of the fix found that it ends a source that parks beside a stack and weakens, on 4 of 362 sites, and misplaces 2 more.
  A lost incident is no better than a late one. See [bug-parked-weakened-source-ends.md](bug-parked-weakened-source-ends.md).
- **Test:** `tests/engine/test_beside_moving_source.py`, expected to fail on five seeds.
- **Scorecard:** With the fixes of speeds, passages, adopted incidents, old backfills and departing stacks, beside 886a28c, on seeds from 3680000 (`moving` 64, `strong` 20,
  `hotspot` 12, `failover` 8, `removal` 4): 4 of 74 moving sources got a second id, against 5 (-6.8 to +2.7 points). Delays, ends, ghosts and invariants were equal.
  The engine's CPU time a reading in `moving` was 5,900 ns against 5,096, in one run on a loaded machine.
