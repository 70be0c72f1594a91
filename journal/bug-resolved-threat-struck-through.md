# Resolving a threat struck out its finding

**Found by** an independent check of the console, in Chromium.

**How it showed.** After Resolved, the report marked the Threat's finding as replaced, and History omitted it.

**Cause.** Every superseded disposition counted as void.

**Fix.** A threat whose next disposition is `resolved` stands, in CAP messages too.

**Tests.** `tests/desk/console/test_records.py`: `test_the_finding_of_a_threat_stands_once_it_is_resolved`.
