# A later part of a CSV value could start a formula

- **Found by:** an independent check, as a suspicion. Shown on a cluster, whose export was parsed with `;` as the delimiter. No spreadsheet was run.
- **Symptom:** A note with `;=1+1`, or with a second line `@x`, gave a cell that starts with `=` or `@`.
- **Cause:** Only the start of a value was escaped. With another delimiter than the comma, the value's opening quote is inside a cell, so it protects nothing.
- **Fix:** An apostrophe also precedes a formula after a line break, `;` or tab, and any spaces or quotes there.
- **Cost:** With the comma as the delimiter, those apostrophes are visible, as in a note's line `'- item`. JSON has the unchanged text.
- **Test:** `test_csv_has_no_formula_with_any_delimiter` in `tests/desk/test_outputs.py`. The test before it had expected an unescaped second line.

## The same fault in the planner's files

Site files escaped only the start of a value, and the hosts template and the survey escaped no id or failure domain. All writers now
call `importers/formulas.py`. Site files are read back, so its escape is invertible: the pattern skips apostrophes, and text that has
one before a formula gets another. `tests/importers/test_formulas.py` checks both properties on random text.
