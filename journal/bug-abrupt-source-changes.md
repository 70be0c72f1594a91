# A source that weakens or is moved within one second is misjudged (open)

**Found by** the `interacting` campaign ([scene-fit.md](scene-fit.md)), and reduced to small sites for the tests.

| Change | Symptom | Rate |
|---|---|---|
| A source falls to about 5 cps beside one detector | It ends, and that detector is quarantined | `interacting` 5020185 and 5020205; 0 of 24 small sites |
| It falls from 80 to 4.5 cps, within 15 m of a detector | It stays listed, but that healthy detector is named `bursting` | 2 of 24 small sites, from seed 5590100 |
| A source of 10 to 200 cps is moved by 50 to 100 m | Two incidents are listed together for 30 s or more | 7 of 30 small sites, from seed 5590000. In 2 of them both are still listed 180 s later |

The small sites have 10% of scatter on each path, drawn anew after a move. Beside 16 steady sources of 10 to 20,000 cps, no detector was named.

**Cause.** Not traced. A path cannot follow a step, and what is left of a weakened source is seen mostly by one detector, as a fault would be.

**Tests.** `tests/known_issues/test_open_changed_sources.py` has an expected failure for each row.
