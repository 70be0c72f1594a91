# A source that parks in a stack's shadow and weakens can end while it stands (partly fixed)

- **Found by:** an independent check of the engine's fixes, with `replay`.
- **Symptom:** A source of 10 to 30 cps drives into a shadow of 15 to 35%, parks, and is shielded to 3.6 to 6 cps within 35 s. On half of the sites the stack
  leaves then. The incident ended as `signal_lost` on 56 of 297 sites. Most stayed `undecided`, and two became `clear`.
- **Cause:** The source is still followed as a moving one, and a path has one strength. Four seconds of counts exclude that, so the track ends. The remnant then has to alarm
  as a new source, and it ties with the stack's departure.
- **Fix:** A source that had rested for 8 s ends only once the counts exclude a faint one there, or after 48 s. With 14 nats for a source at that position, it stands with that estimate.
  With 4 cps under a shadow of 30%, 13 of 16 fresh sites (seeds from 4510000) stay listed; 1 of 12 did. The other 3 are `undecided`. All 4 sources that vanished ended, 32 to 40 s later.
- **What failed:** One test at the moment of the end had 4 to 13 nats, and kept none. Leaving the track to the tests of standing sources kept 7 of 8, but 5 with the old strength,
  and also 1 of 3 that had vanished. With 25 nats, 8 of 12 stayed, because the stack's end was accepted first.
- **Open:** The path can explain the drop by moving away, so that the source has not rested. A path whose strength can change would cover that.
- **Test:** `tests/engine/test_parked_weakened_source.py`. In 0.5.0, 9 of 100 fresh seeds from 5900000 fail, and a test of three of them is expected to.
