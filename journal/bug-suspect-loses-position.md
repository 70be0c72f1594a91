# A suspect beside a hotspot could lose its position (not reproduced)

- **Found by:** the project's own trials ([companions.md](companions.md), [console-rendering.md](console-rendering.md)).
- **Symptom:** Its region stayed `undecided` for 9,000 s. Also, the console's cell classes are only the desk's estimate.
- **Cause:** Not isolated.
- **State:** No longer reproduced. A suspicion now lasts until the counts exclude a source there. On 16 sites with a target source 80 to 400 m from 2,000 or 20,000 cps
  (seeds from 5130000), 10 sources were located, and none lost its position again. The other 6 were not seen in the fringe.
- **Test:** The campaigns' invariant `clear after a suspicion`, and `tests/engine/test_suspicions.py`.
