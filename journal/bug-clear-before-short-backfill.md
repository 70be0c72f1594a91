# After a cut of under 30 s, `clear` returned before the backfill

**Found by** an independent check of the core, with a 26 s cut that hid a source.

**Cause.** Only a hole of 30 s withheld `clear`, and a hole exists only once its detector is back. The desk showed
`undecided` for the old evidence, but the logged `clear` stood again at the first fresh second.

**Fix.** The leader also withholds `clear` as soon as most live detectors await a reading of over 15 s ago, so during
the cut and before the desk's limit of 20 s. That lasts until no live detector awaits a reading of that time.

**Cost.** A cut of 15 to 30 s is `undecided` until 32 s after its backfill, as longer ones are.

**Test.** `test_clear_returns_only_after_the_backfill_of_a_short_outage` in `tests/region/test_undelivered_readings.py`.
