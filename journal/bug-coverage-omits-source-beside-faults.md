# `coverage --counts` omitted a standing source if counters misreported

- **Found by:** an independent check of [the search of the raw means](bug-coverage-masks-arriving-source.md), which caused it.
- **Symptom:** With 20 loggers that wrote zeros, a source of 35 or 70 cps was not listed, in 5 of 5 runs.
- **Cause:** Only the raw means were searched, which include those zeros.
- **Fix:** The cleaned means are searched too.
- **Test:** `test_coverage_lists_a_standing_source_beside_offline_zeros` in `tests/planning/test_misread_inputs.py`.
