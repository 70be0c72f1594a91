# A standing source's strength drifted over a day (not reproduced)

- **Found by:** `gammamesh evaluate long-lived --case 3.5 --trials 16 --seed 12`, on an earlier engine.
- **Symptom:** Over 24 h with restarts, the strength drifted to 0.3 to 1.5 times the truth, or the incident closed.
- **Cause:** Not isolated.
- **State:** No longer reproduced, since known sources are [located again](bug-gradual-source-missed.md). With `--trials 8 --seed 5130012` at 581481bc, all 8 sources kept one incident
  throughout. The last strength was at least 0.79 times the truth, and 0.93 in the median.
- **Test:** The `standing` campaign, and that command.
