# A pending acceptance covered a further source

**Found by** the independent check of the clients.

**How it showed.** 100 cps were accepted while the desks lacked the radio, and 20 cps arrived beside them. The region published
that rise, and then ended the incident as accepted.

**Cause.** The region tested only a significant growth of the estimate. The desk left rises within the errors to the region.

**Fix.** Both also test `risen_s`.

**Tests.** `test_a_further_rise_since_the_acceptances_evidence_keeps_the_incident_listed` and
`test_a_further_rise_is_no_better_fit_of_an_accepted_estimate`.
