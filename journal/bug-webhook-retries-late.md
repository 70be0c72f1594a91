# Webhook retries were over 30 s apart

**Found by** the independent tester of the clients.

**How it showed.** With four incidents and a receiver that hangs they were 56 s apart.

**Cause.** Incidents were tried in turn, and the backoff began after the last.

**Fix.** Each incident has its own task, and an interval runs from the attempt's start.

**Cost.** Up to 64 requests at once. Notices keep their order within an incident only.

**Tests.** `tests/desk/test_held_notices.py`: `test_request_that_hangs_delays_no_other_incident`.
