# Two concurrent registrations with equal limits both stood

- **Found by:** an independent check of the clients.
- **Symptom:** Two operators registered one incident with the form's suggested limits. It stayed quiet after the earlier expiry.
- **Cause:** Neither was stricter by strength, count or radius, so neither was revoked.
- **Fix:** The expiry, then the time and the id of the registration break the tie.
- **Also:** A second check showed that a stricter registration which expired during a partition overruled nothing. It now does.
- **Cost:** None.
- **Test:** `tests/desk/test_late_conflicts.py`, `test_one_of_two_equally_strong_registrations_stands`.
