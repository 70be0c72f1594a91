# Status lines in a burst misdated counts

- **Found by:** an independent check of [the fix for status lines](bug-status-line-discards-count.md). The bug is older.
- **Symptom:** With a status line 0.5 s after each count, and a silence of 20 s, 19 of 60 counts were archived up to 20 s early.
- **Cause:** `BurstAssembler` gave a second to each status line of a late burst. Lines under 0.6 s apart also kept a burst open.
- **Fix:** Only a count extends a burst, and a burst with text waits for its end. Text takes a second only if the lines exactly
  fill the silence, and the counter has printed no status line. Otherwise the counts before it are dropped and logged.
  On the check's cluster, 0 of 540 counts are now wrong. In 864 generated streams, wrong counts fell from 2,493 to 0, and missing ones from 9,032 to 6,296.
- **What failed:** At first a lone status line just before a stall still took a second, and its phase shifted the stamps.
- **Cost:** A counter whose status lines follow its counts loses the first count after each silence, and a burst that also lacks lines.
- **Test:** `tests/runtime/test_status_lines.py`.
