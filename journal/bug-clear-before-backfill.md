# `clear` returned before an outage's readings were delivered

**Found by** an independent check. `clear` preceded the alarm of a source in the backfill.

**Cause.** Only the ledger knows which readings are still awaited. The engine verified the gap by comparing before and after.

**Fix.** The leader withholds `clear` while a live detector has a hole of 30 s or more. A floor or a run closes each hole.

**Cost.** `clear` returns 32 s after the backfill, which takes about as long as the outage.

**Test.** `tests/region/test_undelivered_readings.py`. It replaces an engine test, which had no ledger and so could not pass.
