# An archive repair missed its deadline (open)

- **Found by:** `gammamesh chaos a --seed 2000001 --nodes 27 --speed 2`, at 7545273 (K68).
- **Symptom:** It took 711 s, against 707 s. The full-load `chaos` run of seed 603 also exited 1.
- **Cause:** Not isolated.
- **State:** Open, and not attempted. Neither run is recorded as repeated.
- **Test:** None.
