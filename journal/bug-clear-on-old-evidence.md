# `clear` on readings over 20 s old

**Found by** a second independent check of the clients.

**How it showed.** A desk that was cut off gave `clear` with an evidence age of 24 s.

**Cause.** The age was tested only when a report arrived.

**Fix.** It is tested at each read, and bounds a snapshot's lifetime.

**Cost.** None.

**Tests.** `tests/desk/test_current_values.py`: `test_clear_ends_when_its_evidence_ages_between_reports`.
