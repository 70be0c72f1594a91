# `coverage --counts` did not list a source that arrived during the counts

- **Found by:** an independent check of the cleaning of those counts, which caused it.
- **Symptom:** 60 cps from second 200 of 600 gave no possible source.
- **Cause:** A calibration masks raised periods, and the search for peaks used the masked means.
- **Fix:** The search uses the means of all counts, and the coverage uses the masked ones.
- **Test:** `test_coverage_lists_a_source_that_arrives_during_the_counts` in `tests/planning/test_coverage_command.py`.
