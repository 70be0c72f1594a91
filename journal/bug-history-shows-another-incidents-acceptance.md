# An incident's history showed another incident's acceptance

**Found by** the check of the console.

**How it showed.** With two incidents in a region, one's acceptance and revocation appeared in the other's
report, beside its figures. The accepted source, which was still there, read "No longer seen".

**Cause.** Each row was worded from the decision's `reason`, which is about the region.

**Fix.** A history entry has the log's `end_reason` for its incident, and the console words the row from that
and from the row before. Decisions between two presences are left out.

**Cost.** None measured.

**Test.** `tests/desk/console/test_incident_history.py`.
