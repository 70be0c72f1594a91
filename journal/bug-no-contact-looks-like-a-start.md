# A desk without contact showed reports that never came

**Found by** the browser check.

**How it showed.** It showed "gathering evidence", "0 of 2,000 silent" and a "last report". After a pause
it blamed the nodes.

**Cause.** Default values stood in for unknown ones, and queued frames counted as contact without a
quorum.

**Fix.** The banner says "no contact", and figures without a report are unknown. A desk that has not
polled is `catching_up`.

**Cost.** None.

**Tests.** `tests/desk/console/test_outages.py`:
`test_desk_without_contact_since_its_start_claims_no_report`; `tests/desk/test_current_values.py`:
`test_paused_desk_does_not_blame_the_nodes`.
