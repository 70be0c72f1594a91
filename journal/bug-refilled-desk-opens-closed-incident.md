# A refilled desk sent `opened` for a closed incident

- **Found by:** an independent tester, as a lead. Shown with scripted decisions; the fix was also run on a cluster.
- **Symptom:** A desk lost its database within 5 minutes of an incident's end. The receiver got `opened` and `disposition` again, with new keys.
- **Cause:** Each incident without a stored notice began with `opened`, and only those over 5 minutes old were skipped.
- **Fix:** If it was closed by a record of another desk, or from before this start, only `disposition` is sent. That has the key of the first copy.
- **Rejected:** Sending nothing: the other desk's all-clear may be undelivered, and this desk would have no CAP message for the incident.
- **Not changed:** A recurring visit of the last 5 minutes is repeated, since no record shows that any desk saw it. So is an incident
  whose peer does not answer, since it is open here.
- **Cost:** A receiver of only `opened` depends on the desk that closed the incident.
- **Test:** `tests/desk/test_notices.py`, `test_a_refilled_desk_does_not_open_a_recently_closed_incident`.
