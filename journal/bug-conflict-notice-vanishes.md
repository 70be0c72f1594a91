# The notice of an overruled record vanished

**Found by** an independent check of the console, in Chromium.

**How it showed.** It went when the winner edited again or recorded Resolved, perhaps before its author had seen it.

**Cause.** Conflicts were derived from the records that nothing supersedes, and the winner's next record supersedes
both.

**Fix.** A conflict is any two records of which neither saw the other. It ends when its author dismisses it or herself
supersedes the winner. An acceptance had the same fault, so its revocation now names the threat.

**Cost.** Stored conflicts that had vanished are shown again after the upgrade.

**Tests.** `tests/desk/test_conflicts.py`: the two `test_a_conflict_outlasts` tests.
