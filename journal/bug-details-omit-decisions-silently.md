# Details omitted decisions without saying so

- **Found by:** an independent check, as a suspicion. Shown in a browser.
- **Symptom:** Of 104 decisions, Details listed 101. Report said that the console lists the others.
- **Cause:** The history has the first and the newest 100 of each region, and did not mark the gap.
- **Fix:** The first entry has `omitted_count`. Details and Report give it, with the command that lists all.
- **Cost:** One field.
- **Test:** `tests/desk/console/test_incident_history.py`, `test_the_table_counts_the_decisions_that_it_omits`.
