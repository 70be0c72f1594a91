# An outage that worsened read as watched

**Found by** the independent check of the clients.

**How it showed.** When the nodes of a region without evidence died, `is_unwatched` was false for 10 s.

**Cause.** Each reason had its own test.

**Fix.** All tests apply at once, and only a current status ends an outage.

**Cost.** None.

**Tests.** `tests/desk/test_current_values.py`: `test_outage_that_worsens_stays_unwatched`.
