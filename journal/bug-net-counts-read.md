# Net counts were read beside gross ones

- **Found by:** an independent tester of the operator's tools, as a lead.
- **Symptom:** Under `counts,gross_counts`, the first column was read, although it may hold net or neutron counts.
- **Cause:** The general names came first among the aliases.
- **Fix:** `gross_counts` and `gamma_counts` come first.
- **Test:** `test_gross_counts_precede_unnamed_ones` in `tests/planning/test_alternative_columns.py`.
