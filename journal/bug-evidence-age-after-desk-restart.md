# A restarted desk understated the evidence age

**Found by** the independent check of the clients.

**How it showed.** It gave 68 s for a true 325 s while the nodes were down.

**Cause.** The last decision's age served as a bound, but a decision about silence is dated after the
last reading.

**Fix.** The desk stores each region's evidence time every 10 s. Without one the age is null.

**Cost.** One row for each region, in the existing `counters` table.

**Tests.** `tests/desk/test_current_values.py`: `test_evidence_age_is_not_understated_after_a_restart`.
