# Of two id columns in a count table, the wrong one was read

- **Found by:** an independent check of the operator's tools. 2287582 has it too.
- **Symptom:** With small integers in both `device_id` and `sensor_id`, each detector got another's counts, and an alarm was 144 m off.
- **Cause:** The first alias won. Only site files compared their id columns.
- **Fix:** `alternatives.py` refuses a further id column that maps the detectors to other detectors of the site. A row number, a cycling one or a gateway's is no such map.
- **Limit:** In a file with one row for each detector, a second id looks like a row number, and is only listed as not read.
- **Test:** `tests/planning/test_alternative_columns.py`.
