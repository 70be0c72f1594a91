# A split soon after an incident's end raised a false alarm

**Found by** the independent check of the operator's tools.

**How it showed.** A source was removed or accepted, and the region was split up to 256 s later. The new
region alarmed on it, citing readings that its archive lacked. In other splits it logged `clear` before it
had any reading.

**Cause.** `plan` tested the newest decision, but passed on the older checkpoint's state, with its raw counts.

**Fix.** `plan` refuses a state that precedes the last incident or acceptance, and says to wait for the next
one. It passes on the compact state, which has no raw counts to cite or to score again. Replaying the log's
tail was not chosen: it may hold entries that were never committed.

**Cost.** A split waits up to 5 minutes after an incident.

**Tests.** `test_a_state_that_precedes_the_last_incident_or_acceptance_is_refused` and
`test_a_new_region_is_not_clear_before_its_first_reading`.
