# The unit in the header of a `--column` height or efficiency was ignored

- **Found by:** an independent check of the operator's tools.
- **Symptom:** With `--column 'efficiency=Relative efficiency (%)'`, a source of 5 cps read 0.1 cps, and the site 100% covered. Feet were read as meters.
- **Cause:** Only whole known headers had a unit.
- **Fix:** Any other header has the last unit among its words.
- **Test:** `test_a_mapped_column_has_the_unit_of_its_header` in `tests/planning/test_misread_inputs.py`.
- **Regression:** A further check showed that `Sensitivity (1 = 100%)` and `Height above pole foot` were then rescaled, with no note. A unit after a number
  no longer counts, nor does `foot`. One in brackets comes first, and a note states each conversion. The same test has those headers.
