# A source that weakens or is moved within one second is misjudged (the move is open)

**Found by** the `interacting` campaign ([scene-fit.md](scene-fit.md)), and reduced to small sites for the tests.

| Change | Symptom | Rate |
|---|---|---|
| A source falls to about 5 cps beside one detector | It ends, and that detector is quarantined | `interacting` 5020185 and 5020205; 0 of 24 small sites |
| It falls from 80 to 4.5 cps, within 15 m of a detector | It stays listed, but that healthy detector is named `bursting` | 2 of 24 small sites, from seed 5590100 |
| A source of 10 to 200 cps is moved by 50 to 100 m | Two incidents are listed together for 30 s or more | 7 of 30 small sites, from seed 5590000. In 2 of them both are still listed 180 s later |

The small sites have 10% of scatter on each path, drawn anew after a move. Beside 16 steady sources of 10 to 20,000 cps, no detector was named.

**Cause of the first two rows.** The change test ends the source after one second, in which its remnant cannot show. The classifier then saw a rise at one detector that began with the source's last seconds,
took it for a burst, and quarantined the only detector that showed the remnant well.

**Fix.** A rise that begins within 8 s of the end of a source that added more to its detector is no fault until the slow deadline. The scene then lists the remnant under its old id, after 10 to 12 s on all three seeds.

**The third row is open.** The change test sets the source in motion on one second of counts, and no path can follow a step, so its residual stands as a second source.

**Tests.** `tests/engine/test_weakened_source_remnant.py`, and an expected failure for the move in `tests/known_issues/test_open_changed_sources.py`.
