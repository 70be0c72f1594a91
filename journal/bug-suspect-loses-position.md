# A suspect beside a hotspot can lose its position (open)

- **Found by:** the project's own trials ([companions.md](companions.md), [console-rendering.md](console-rendering.md); K46).
- **Symptom:** Its region stayed `undecided` for 9,000 s. Also, the console's cell classes are only the desk's estimate.
- **Cause:** Not isolated.
- **State:** Open, and not attempted. It is unconfirmed on the present engine.
- **Test:** None.
