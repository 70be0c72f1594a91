# A count file that does not state its conventions can be misread (open)

- **Found by:** the project's own review of the importer.
- **Symptom:** Whole cpm at intervals over 60 s, in a column that is not named `cpm`, passed for sums. A wrong stated measuring time is believed in logs
  under about 200 rows. Under 20 values, the unit is guessed. End-of-interval timestamps are read as starts.
- **Cause:** The importer infers these from the values ([count-import.md](count-import.md), [file-statements.md](file-statements.md)).
- **State:** The first case is [refused](bug-rounded-cpm-as-sums.md), except between about 40 s and 85 s. The others are open, and were not attempted.
- **Test:** None for the open cases.
