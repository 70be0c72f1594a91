# Two kinds of serial line were read as a wrong count

- **Found by:** independent checks of the clients and of the operator's tools, as leads.
- **Symptom:** `ALARM THRESHOLD 500 CPS` was read as 500 counts. With a dot between thousands, `CPS: 2.000` was read as 2.
- **Cause:** Each line was parsed alone, where these equal the valid `RATE 500 CPS` and a count with three decimals.
- **Fix:** `LineParser` compares a line with the counter's earlier counts. New words before `500 CPS` give no reading until they have had two values, or two consecutive lines.
  `2.000` gives none after counts without decimals, until two consecutive lines have different values of that form.
- **What failed:** Comparing all words before CPS, and learning them only from consecutive lines. An independent check showed that a counter with an optional
  field, or `ALARM CPS: 90` on single seconds, then lost those lines for good.
- **Rejected:** A list of words such as `threshold` would silence a counter that prints `OVER THRESHOLD 900 CPS` beside a source. The words after CPS
  are not compared, because common counters change them with the rate.
- **Cost:** A counter that changes those words loses one count, the first time.
- **Limit:** A message is still read as a count if it is the first line, or is printed twice in succession.
  One that changes its value, or has the form `LIMIT CPS: 500`, is [told by its timing](bug-status-number-replaces-count.md).
- **Test:** The last two in `tests/runtime/test_instrument.py`.
