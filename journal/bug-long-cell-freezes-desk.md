# One long cell froze both desks

**Found by** an independent test of the clients (CL2).

**How it showed.** A patrol attached a table with a cell of 99,000 digits and a letter. Each desk that parsed it answered nothing for minutes, at every start.

**Cause.** `PLAIN_PATTERN` had `\d+` and `\d*` with only an optional separator between them, so it tried every split, and `re` holds the GIL.

**Search.** Every module-level pattern of the importers, the desk, the spectra, the commands and the drivers ran on 3,000 repeats of 31 units, behind several prefixes. Nineteen results took over 6 ms.
Most belong to patterns that are anchored where they are used, run in RE2, or see at most 256 or 1,000 characters. Three were real: this one, `SUM_PATTERN` on a column's name, and the escape of formulas, which took 0.1 s
for 3,000 line breaks in a note. `SUFFIX_PATTERN` had the same shape, and was found by reading.

**Fix.** Possessive quantifiers. The escape scans each run of padding once, and a property test compares it with the earlier pattern.

**Tests.** `tests/importers/test_long_cells.py`.
