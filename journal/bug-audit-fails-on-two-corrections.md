# `audit` crashed on an alarm whose sources were cited under two clock corrections

- **Found by:** the work on the desk, by reading. Shown with an engine's alarm, not on a cluster.
- **Symptom:** One source is cited before a clock correction, and another after it. `collect_readings` raised `ValueError` for the alarm that lists both.
- **Cause:** The alarm is read in one part for each correction. A part had all the sources but only its own citations, and the two are paired by index.
- **Fix:** A part has an empty citation for each other source. A reading that two parts share is kept once.
- **Test:** `test_an_alarm_whose_citations_were_made_under_two_corrections_is_confirmed` in `tests/desk/test_audit_sources.py`.
