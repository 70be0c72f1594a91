# A desk stopped copying at an unknown record, and kept truncated copies for good

**Found by** a developer's review of the upgrade; the truncation by reading the code for this fix.

**How it showed.** A desk of the previous release fails on each page that has a `repeat` or `lost_sighting`. It
copies the earlier pages without their new fields. So it stored an acceptance without `incidents` and `max_strength_cps`,
which means "every source in the circle", and still had that copy after its upgrade.

**Cause.** A page was decoded as a whole, and a merge ignored any record whose id was known.

**Fix.** Records are decoded one by one. An unreadable one is skipped and named as a fault of the desk, which then
confirms no more copies, so that no 200 is false. Each start reads the peer's log from its beginning, and a copy now
replaces the stored one if it only adds fields.

**Wrong guess.** That the skipped records were the loss. They were not: the old desk confirmed none, and its restart
fetched them.

**Cost.** While a desk cannot read a record, its peer's actions answer 202.

**Tests.** `tests/desk/test_record_durability.py`: `test_a_record_of_an_unknown_kind_stops_only_the_confirmations`,
`test_an_upgraded_desk_copies_the_fields_and_records_that_it_had_omitted`.
