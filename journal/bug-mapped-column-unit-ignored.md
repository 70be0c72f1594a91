# The unit in the header of a `--column` height or efficiency was ignored

- **Found by:** an independent tester of the operator's tools, who also wrote the fix.
- **Symptom:** With `--column 'efficiency=Relative efficiency (%)'`, a source of 5 cps read 0.1 cps, and the site 100% covered. Feet were read as meters.
- **Cause:** Only whole known headers had a unit.
- **Fix:** Any other header has the last unit among its words.
- **Test:** `test_a_mapped_column_has_the_unit_of_its_header` in `tests/planning/test_misread_inputs.py`.
