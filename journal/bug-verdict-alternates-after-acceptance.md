# The verdict alternated for hours after any acceptance

**Found by** the independent check of the operator's tools, on a running cluster: `clear` at each page's end, and `undecided` at the next review.

**Cause.** The assessment at a page's end waived the accepted onsets, but `_has_overdue_onsets`, which revises it within a page, counted them as due.

**Fix.** It waives the same onsets. That costs nothing.

**Tests.** `tests/engine/test_accepted_verdict.py`.
