# A known source quieted a threat that returned under a new id

- **Found by:** an independent check, as a suspicion. Shown with scripted decisions; the fix was also run on a cluster.
- **Symptom:** A visitor of a registered area was recorded as a threat, and lost its signal. Its return was `explained`, and under a recurring
  registration closed by itself.
- **Cause:** A threat revokes only a registration that was made for its incident, and a region gives a returning source a new id.
- **Fix:** A visit breaks the registration if it arrives after the departure of a threat that was in the area, and before that threat is replaced.
- **Rejected:** Revoking the registration, which would end a lane's for one truck. Counting the threat toward `source_count`, which is quiet
  from a count of 2.
- **Cost:** Each visit there sounds until the threat is resolved, also past ones at the upgrade. A threat and its successor store `sequences`.
  One from an earlier release has none, so it reopens no visit.
- **Found by a check of the fix:**
  - A second resolution reopened each visit since the first, because it supersedes every earlier threat. Only a threat's direct successors count now.
  - If the threat's desk had its clock ahead, an escalated visit closed on leaving. It is now exempt only if the threat's `sequences` include its end.
  - The upgrade reopened a visit that an operator had closed after the threat. That disposition now holds.
- **The upgrade** to 0.4.0 reopened each visit that had closed by itself after a threat that was still unresolved.
  - Tried: exempting an ended visit that release 2287582 had stored, which has no `decided_at`. On a cluster it stayed closed at the upgrade.
    Then one desk refilled its database and escalated it, while the other kept it closed. Not kept: the desks must agree.
  - Kept: the first upgraded desk lists those visits in an `upgrade` record, which its peer copies. A visit that 0.4.0 has already announced as an
    alarm is left out. Only the earliest such record counts, because a desk that is upgraded later has closed visits that the first one has sounded.
- **Test:** `tests/desk/test_returning_threat.py`.
