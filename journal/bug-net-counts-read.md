# Net counts were read beside gross ones

- **Found by:** an independent tester of the operator's tools, as a lead.
- **Symptom:** Under `counts,gross_counts`, the first column was read, although it may hold net or neutron counts.
- **Cause:** The general names came first among the aliases.
- **Fix:** A file is refused if `counts` is below `gross_counts` or `gamma_counts` in over a quarter of the rows, unless that is a running total.
- **Failed attempt:** Reading those names first [misread other files](bug-consistent-columns-refused.md).
- **Test:** `test_net_counts_are_not_read_in_place_of_gross_ones` in `tests/planning/test_alternative_columns.py`.
