# Adjacent loggers that are briefly noisy alarmed (partly fixed)

**Found by** a sweep of the fault matrix on rows of 60 s.

**How it showed.** Loggers with ten times the Poisson dispersion for 8 rows alarmed in 4 of 100 cases with five of them, and in 18 with twelve.
Five that were noisy for 14 or 40 rows gave none in 210.

**Cause.** In five of six traced cases a logger was masked as noisy, and its neighbors were not. A neighbor needed two isolated dips of 2 deviations,
which guard a source's rows. Eight noisy rows often hold only one, though it is far deeper.

**Fix.** Beside a noisy logger, one dip of 3 deviations counts as two. The alarms fell to 1 and 12 of 100.

**Cost.** Of 100 target sources beside two noisy loggers, 90 alarm within 90 s instead of 93. All are found, and so are 100 of 7 cps that stay for one row.

**What failed.** Also counting such a dip twice for a logger by itself, and masking neighbors from twice the dispersion: 1 and 11.
Summing the evidence of a whole ring over each 8 rows, so that no logger has to be masked first, changed nothing: 5 of 100 other seeds
with twelve loggers alarmed with it and without, and so did the test's seed.

**Second fix.** In the test's seed, one logger dipped by 7 deviations and another by 5, once each, and the one with the highest rise never did. Three or more adjacent loggers that
vary too much are now masked together, if two of them dip by 4 deviations in different rows. With 3 deviations, chance masked 23 of 100 healthy loggers in 12 hours.
A dip must be below the logger's level, not only below the adjacent rows: the first version masked a source's rows. Now 0 of 30 groups of twelve and 1 of 30 of five alarmed (seeds from 4620000).

**Tests.** `tests/importers/test_logged_rows.py`.
