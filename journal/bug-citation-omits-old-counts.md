# An alarm's batches can start after its source's onset (open)

- **Found by:** the comparison of the manual with the promises.
- **Symptom:** The batches reach back only as far as the engine holds raw counts.
- **Cause:** The citation is built from those counts.
- **State:** Open, and not attempted. `docs/incidents.md` states the limit.
- **Test:** None.
