# A desk's start was quadratic in the number of regions

- **Symptom:** With 10,000 regions, a profile of the start had 56% of its samples in `Mirror._read_receipt`.
- **Cause:** Each report reads its region's newest decision. That copied and scanned the list of all decisions that awaited their
  commit, which at a start has one for each region.
- **Fix:** The pending decisions are also indexed by (region, sequence).
- **Gain:** CPU time to read each of N pending decisions once, in three alternating runs: 0.26 to 0.28 s before and under 1 ms after at
  N = 2,000; 6.8 to 7.4 s before and 4 ms after at N = 10,000. A whole start of that size was not timed again.
- **Why nobody saw it:** `benchmarks/desk_load.py` no longer ran. Its stand-ins had fallen behind the clock's type and the replica's view.
- **Tests:** `tests/desk/test_load.py` counts the traced steps of a read, and runs the benchmark on four regions.
