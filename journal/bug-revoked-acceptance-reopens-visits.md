# Revoking an acceptance reopened a lane's closed visits

- **Found by:** an independent tester of the clients.
- **Symptom:** A recurring lane lay over accepted paving. When that was revoked, a closed visit sounded as a second source, and escalated.
- **Cause:** The count took the reopened incident for one stay, which spanned the accepted period.
- **Fix:** A period in which a source was unlisted counts only under a registration for which its acceptance would count.
- **Cost:** None.
- **Test:** `tests/desk/test_accepted_known_sources.py`, `test_a_revocation_changes_no_earlier_visit`.
