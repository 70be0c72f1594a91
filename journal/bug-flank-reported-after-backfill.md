# A region reported the flank of its neighbor's past source (open)

- **Found by:** `chaos` seeds 8201 to 8203, at af32419 (K35).
- **Symptom:** After a backfill, the flank was a source of its own, 89 m from the true one.
- **Cause:** That backfill had no halo readings.
- **State:** Open, and not attempted. The seeds were not run again, so it is unconfirmed on the present engine.
- **Test:** None.
