# A time zone that was not recognized was dropped silently

- **Found by:** an independent check of the operator's tools. 2287582 has it too.
- **Symptom:** Half of the files stated `(UTC+01:00) Amsterdam`, as Windows names it, and the others `(UTC) Coordinated Universal Time`. One source was two incidents, an hour apart.
- **Cause:** A name that is no IANA zone, offset or abbreviation counted as no statement.
- **Fix:** Such names in a title or a zone column are listed. Two different ones are refused, unless `--time-zone` is given. One alone shifts all readings alike, so it is read.
  A known zone in brackets after a cell's time, as in `14:05:00 (UTC)`, was dropped too, and is now used.
- **Limit:** In a header, only a common informal name or a city is [told from a remark](bug-unread-qualifiers.md) such as `Time (hh:mm)`.
- **Test:** `tests/planning/test_unknown_statements.py`.
