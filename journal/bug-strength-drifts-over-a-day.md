# A standing source's strength drifted over a day (open)

- **Found by:** `gammamesh evaluate long-lived --case 3.5 --trials 16 --seed 12`, on an earlier engine (K37).
- **Symptom:** Over 24 h with restarts, the strength drifted to 0.3 to 1.5 times the truth, or the incident closed.
- **Cause:** Not isolated.
- **State:** Open, and not attempted. Known sources are [now located again](bug-gradual-source-missed.md), but that command was not run again.
- **Test:** None.
