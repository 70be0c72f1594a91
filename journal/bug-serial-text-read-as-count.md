# Two kinds of serial line are read as a wrong count (open)

- **Found by:** independent testers of the clients and of the operator's tools, as leads.
- **Symptom:** `ALARM THRESHOLD 500 CPS` is read as 500 counts. With a dot between thousands, `CPS: 2.000` is read as 2.
- **Cause:** Each line is parsed alone, where these equal the valid `RATE 500 CPS` and a count with three decimals.
- **Fix:** None was tried. The form of the counter's other lines would tell them apart.
- **Test:** `test_a_line_unlike_the_others_gives_no_count` in `tests/runtime/test_instrument.py`, an expected failure.
