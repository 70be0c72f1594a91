# Revoking an acceptance reopened a lane's closed visits

- **Found by:** an independent check of the clients.
- **Symptom:** A recurring lane lay over accepted paving. When that was revoked, a closed visit sounded as a second source, and escalated.
- **Cause:** The count took the reopened incident for one stay, which spanned the accepted period.
- **Fix:** A period in which a source was unlisted counts only under a registration for which its acceptance would count.
- **Cost:** One field in each stored presence.
- **Regression, found by a check of the fix:** Every unlisted period was dropped, so a source that weakened and reopened its id hid a second one.
  Only a period that an acceptance began is dropped now: `test_a_source_that_reopens_its_id_counts_while_it_was_unlisted`.
  A presence stores `follows_acceptance` for that. One that an earlier release stored lacks it, so the period before it counts.
- **Test:** `tests/desk/test_accepted_known_sources.py`, `test_a_revocation_changes_no_earlier_visit`.
