# An alarm keeps a departed source's estimate, but cites later readings (open)

- **Found by:** an independent check of the operator's tools, in one data set.
- **Symptom:** 40 cps stood for 100 s, 28 m beyond the site's edge, and left as a stack beside it did. The incident was still in alarm 1,030 s later.
  Its alarms gave 30 cps and a statistic of 0 for readings from after the departure, and `audit` disputed them.
- **Cause:** The model still subtracted the stack's 7 cps, so the restored counts looked like the same source 40 m farther out. That sustained
  a resting course, and `Tracker._advance` settled it after 90 s with the earlier estimate and the newest readings.
- **Attempt:** At each dry page's end, a listed course that has rested for the page is tested against the end of both the source and one known obstruction.
  That must lead by 7.6 nats over the source with and without the obstruction, and no fit may show a source without it. A suspicion remains.
- **Result:** The data set's incident ends 86 s after the departure. Of 48 random sites like it (seeds from 3680000), 35 alarm, and 1 stays in alarm; 2 did.
  Of 60 sources of 4 to 12 cps that parked at a stack (seeds from 3680500), 27 were tested, and none was ended.
- **Not reached by it:** The remaining site's track stands again 6 s after its move, as a weaker source. The same test on standing tracks gave it only 2 to 9 nats
  a page. It was not kept: repeated for hours, it could end a real source that a stack cancels.
- **Undone:** An independent check of the fix got `clear` over a source that parked in a stack's shadow and weakened from 14 to 5.7 cps. The test had no
  weaker source as a rival. Adding such rivals repaired 2 of the check's 3 sites. See [bug-parked-weakened-source-ends.md](bug-parked-weakened-source-ends.md).
- **In 0.5.0:** Both recorded cases pass. With the second one's source and stack on 75 fresh layouts (seeds from 5900000), 13 still list a source 590 s after the departure.
- **Test:** `tests/engine/test_departure_with_stack.py`; three of those layouts are expected to fail.
