# A past source could be accepted, and then stayed in alarm

**Found by** an independent check of the core, in a load run with outages.

**Cause.** A region lists a past source until the backfill has reached its seconds, so the desk took it for present.
An acceptance covers only a source that stands, so it was logged and ended nothing.

**Fix.** The desk answers 409, and the console offers no acceptance, until an estimate has newer evidence.

**Not chosen.** Ending the incident in the region: the rest of the backfill could then no longer raise its strength.

**Test.** `test_a_past_source_can_be_accepted_only_once_it_is_seen_again` in `tests/desk/test_acceptances.py`.
