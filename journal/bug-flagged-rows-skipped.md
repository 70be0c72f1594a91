# Rows with an optional last field were skipped

- **Found by:** an independent check of the operator's tools. [The test for grouped numbers](bug-grouped-number-shifts-row.md) caused it.
- **Symptom:** A logger ends each field with the delimiter, and appends `HIGH;` to raised rows. `replay` skipped exactly those, and missed a source of 20 cps.
- **Cause:** Any two adjacent numbers in a longer row passed for a split one, even where the delimiter is no comma.
- **Fix:** Only a comma splits a number, and the row must have a cell whose kind, number or text, does not suit its column in the usual rows.
- **Second fix:** A further check lost that source to the numeric flag `1,`. A split moves the last count one column on, so last cells of 1 to 99
  that are all under half of that column's other counts are status codes. Of 1,000 generated logs with codes and levels of 3 to 900, 659 are read whole, where 78 were.
  The 1,000 with unquoted thousands give the same results as before.
- **Its cost:** An unquoted decimal comma in the last count column can pass for a code, and the value then loses its fraction, as in 2287582: 334 of 1,000
  such logs, where 3 did. The others were skipped or refused.
- **Limit:** A code of the size of the counts is the same text as a split number: `1,523,4,` among counts near 4. Its row is skipped and reported.
  One of those 1,000 logs is misread, before and after: every row has `1,210` in a column before the last, which is also the text of a counter stuck at 1.
- **Test:** The tests of flags and status codes in `tests/planning/test_count_damage.py`.
