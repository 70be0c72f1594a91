# An acceptance was refused after 128 estimates

**Found by** a review of the check against forged revisions.

**How it showed.** `accept` answered 422 for a revision that was still valid.

**Cause.** The check searched the sighting, which keeps 128 estimates and drops the least distinct.

**Fix.** If the sighting lacks the estimate, the desk reads its decision.

**Tests.** `tests/desk/test_acceptances.py`: `test_an_estimate_that_the_sighting_has_dropped_can_be_accepted`.
