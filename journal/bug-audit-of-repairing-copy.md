# `audit --nodes` reported a mismatch from a copy that was still being repaired

- **Found by:** an independent check of the operator's tools.
- **Symptom:** With a node that had rejoined from an empty disk, an intact alarm had "56 cited readings missing", and the status 1.
- **Cause:** Only the end of each copy was checked, and not its gaps.
- **Fix:** If every copy of each region that lacks readings has a gap, the status is 2, and the message asks for another node.
- **Test:** `test_an_audit_of_copies_that_are_still_repaired_is_bad_input` in `tests/desk/test_audit.py`.
