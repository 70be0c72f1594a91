# Net counts were read beside gross ones

- **Found by:** an independent check of the operator's tools, as a suspicion.
- **Symptom:** Under `counts,gross_counts`, the first column was read, although it may hold net or neutron counts.
- **Cause:** The general names came first among the aliases.
- **Fix:** A file is refused if `counts` is empty or below `gross_counts` or `gamma_counts` in over a quarter of the rows, unless that is a running total.
- **Failed attempt:** Reading those names first [misread other files](bug-consistent-columns-refused.md).
  Comparing only a block's first detector missed a dead one and short files, as an independent check of the fix showed.
- **Tests:** Those that begin with `test_net_counts` in `tests/planning/test_alternative_columns.py`.
