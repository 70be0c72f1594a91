# A restarted desk paged for a visit that had closed while it was down

- **Found by:** an independent check of the clients.
- **Symptom:** A desk stopped during a known source's visit. The visit closed and the registration expired. At its start the desk sent an alarm, then "has left".
- **Cause:** Its stored sighting was still active, so it outlasted the registration. Notices waited only for `catching_up`, which needs a first report.
- **Fix:** An announced incident without evidence or a record since the start gets no further notice until its regions have been fetched.
- **Cost:** A true escalation of such an incident waits too: 10 s if its region is silent, and at most `escalation_s`. The console sounds at once.
- **Test:** `test_a_visit_from_before_the_start_pages_only_if_the_fetch_does_not_end_it` in `tests/desk/test_returning_desk.py`.
