# Rows with an optional last field were skipped

- **Found by:** an independent tester of the operator's tools. [The test for grouped numbers](bug-grouped-number-shifts-row.md) caused it.
- **Symptom:** A logger ends each field with the delimiter, and appends `HIGH;` to raised rows. `replay` skipped exactly those, and missed a source of 20 cps.
- **Cause:** Any two adjacent numbers in a longer row passed for a split one, even where the delimiter is no comma.
- **Fix:** Only a comma splits a number, and the row must have a cell whose kind, number or text, does not suit its column in the usual rows.
- **Limit:** In a comma-separated file, an optional last number looks like a split one. Its row is skipped and reported.
- **Test:** The last two in `tests/planning/test_count_damage.py`.
