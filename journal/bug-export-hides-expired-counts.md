# `export` did not say that counts had expired

**Found by** an independent test of the operator's tools. An export over an alarm's pinned counts and the expired ones after them printed no note, and its replay reported an outage of a site that had worked.

**Cause.** The command named gaps in an archive, but expiry is no gap.

**Fix.** It names each region of which every copy has expired counts since the first second that was asked for.

**Test.** `test_an_export_names_counts_that_every_copy_has_expired` in `tests/runtime/test_export.py`.
