# A paused desk lost the log time, and the `evidence_gap` was too short

**Found by** an independent check of the core: a gap of 35 s for an outage of 112 s, with node clocks that resumed behind.

**Cause.** The desk dated each report by its arrival. One that had waited in the paused desk set the kept log time back by the pause.

**Fix.** A report only bounds the kept time: from below by its arrival, and from above by the poll that it answers.
Dating it by the poll alone would set the time ahead after a paused node.

**Test.** `test_a_report_that_waits_in_a_paused_desk_*` in `tests/region/test_region_time.py`.
