# Status lines in a burst misdate counts (open)

- **Found by:** an independent tester of [the fix for status lines](bug-status-line-discards-count.md). The bug is older.
- **Symptom:** With a status line 0.5 s after each count, and a silence of 20 s, 19 of 60 counts were archived up to 20 s early.
- **Cause:** `BurstAssembler` gives a second to each status line of a late burst. Lines under 0.6 s apart also keep a burst open.
- **Fix:** None was tried. Telling a printed `-1` from other text would let a burst drop the text.
- **Test:** The two expected failures in `tests/runtime/test_status_lines.py`.
