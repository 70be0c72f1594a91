# A known source quieted a threat that returned under a new id

- **Found by:** an independent tester, as a lead. Shown with scripted decisions; the fix was also run on a cluster.
- **Symptom:** A visitor of a registered area was recorded as a threat, and lost its signal. Its return was `explained`, and under a recurring
  registration closed by itself.
- **Cause:** A threat revokes only a registration that was made for its incident, and a region gives a returning source a new id.
- **Fix:** A visit breaks the registration if it arrives after the departure of a threat that was in the area, and before that threat is replaced.
- **Rejected:** Revoking the registration, which would end a lane's for one truck. Counting the threat toward `source_count`, which is quiet
  from a count of 2.
- **Cost:** Each visit there sounds until the threat is resolved, also past ones at the upgrade. A disposition that replaces a threat stores `sequences`.
  One from an earlier release has none, so it reopens no visit.
- **Test:** `tests/desk/test_returning_threat.py`.
