# The replay of an export was refused after a long gap

**Found by** a second independent check of the operator's tools.

**How it showed.** A pilot was off for 4 days. The `replay` command that `export` printed exited 2 with
"correct the timestamp, or import each period separately".

**Cause.** The importer refuses counts that are nearly all gap, and `export` did not know that rule.

**Fix.** `export` applies the importer's rule, divides the counts at their longest gaps until each part passes, and
prints a command for each part. `counts.csv` stays whole.

**What failed.** Relaxing the importer was rejected: its rule catches a mistyped year.

**Cost.** Such an export holds its counts twice.

**Test.** `test_each_period_between_long_gaps_has_a_replay` in `tests/runtime/test_export.py`.
