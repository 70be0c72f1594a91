# A source that parks in a stack's shadow and weakens can end while it stands (open)

- **Found by:** an independent tester of the engine's fixes, with `replay`.
- **Symptom:** A source of 10 to 30 cps drives into a shadow of 15 to 35%, parks, and is shielded to 3.6 to 6 cps within 35 s. On half of the sites the stack
  leaves then. The incident ended as `signal_lost` on 56 of 297 sites. Most stayed `undecided`, and two became `clear`.
- **Cause:** Not traced. Two fixes of other bugs made it more frequent, and were undone:
  [moving-sources.md](moving-sources.md) and [bug-departed-source-is-cited-again.md](bug-departed-source-is-cited-again.md).
- **Fix:** None was tried.
- **Test:** `tests/engine/test_parked_weakened_source.py`, expected to fail. On its site, with 4 cps under a shadow of 30%, 11 of 12 seeds end with no source listed.
