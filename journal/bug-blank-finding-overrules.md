# A blank finding overruled a real one

**Found by** an independent check of the console, in Chromium.

**How it showed.** An inspection was closed with one space, which then stood against a colleague's finding.

**Cause.** Only the empty text counted as no finding.

**Fix.** Whitespace gets 422, and a stored blank finding ranks like an empty one.

**Tests.** `tests/desk/test_inspections.py`: `test_a_blank_finding_is_refused_and_a_stored_one_overrules_nothing`.
