# A source that drove past in an outage gets several ids (open)

**Found by** an independent tester of the engine.

**How it showed.** On a live cluster at speeds 6 to 8, 6 of 12 passages during a 110 s cut got a second or third id. Some alarms cited an
earlier visit again, 400 to 840 s later, during another backfill. In the engine, 2 of 8 passages of 20 cps at 5 m/s get two ids.

**Cause.** Not traced. No fix has been tried.

**Test.** `test_a_source_that_drives_slowly_past_in_an_outage_has_one_incident` in `tests/engine/test_backfill.py`, expected to fail.
