# A count with its own label was dropped beside a text line

- **Found by:** the independent check of [the fix for status numbers](bug-status-number-replaces-count.md), which caused it. It was never released.
- **Symptom:** With `ALARM CPS: 910` among `CPS: 31` lines, and then `Battery 3.9 V`, 7 of 8 high counts were not archived.
- **Cause:** The deferred count and the text were both NO_READING, and the first of them was removed.
- **Fix:** Text is removed first. A deferred count that keeps its second is dated as any other count.
  Of 191,520 seconds in 480 simulated streams, 183,547 have their count and 7,402 another; 886a28c has 181,183 and 8,044.
- **Limit:** Where lines arrive in bursts, 24 of those streams are worse. Text halfway between two jittered counts loses up to 6% of them.
  With both `ALARM CPS:` and `Max CPS:` lines in bursts, up to 10% of the seconds were wrong, until status labels were recognized.
- **Test:** `test_text_beside_a_labelled_count_*` in `tests/runtime/test_status_lines.py`.
