# A `Grand Total` row was a detector

- **Found by:** an independent check of the operator's tools. 2287582 has it too.
- **Symptom:** A pivot table's last row was planned as a detector 3 km away.
- **Cause:** Only whole ids such as `Total` were refused.
- **Fix:** `Grand Total`, `Subtotal` and a trailing colon are refused too.
- **Test:** `tests/planning/test_unknown_statements.py`.
