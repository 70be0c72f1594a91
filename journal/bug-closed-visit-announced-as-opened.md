# A returning desk announced a closed visit as opened

**Found by** an independent test of the clients (CL9).

**How it showed.** A desk was down during a recurring known source's visit. On its return it sent `opened` under a new key, which no receiver could drop.

**Cause.** `_was_closed_elsewhere` needed an operator's record, and a visit closes without one.

**Fix.** A visit that a desk first announces when it is closed has only `signal_lost`, under the key of the desk that saw it open.
A receiver that subscribes only to `opened` still gets that notification, since it is the desk's first of the incident.

**Test.** `test_a_desk_that_missed_a_closed_visit_only_repeats_its_end`.
