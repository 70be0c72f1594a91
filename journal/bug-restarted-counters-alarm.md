# Adjacent counters that restart with high counts alarm (mostly fixed)

**Found by** a user's case: four loggers lose power for 2 minutes, restart at 3 to 7 times their level, and settle in a minute.

**How it showed.** 3 false alarms in 10 restarts. A weaker or slower excess alarmed more often, in live seconds too.

**Cause.** Each further faulty detector cost 4.4 nats, although these had just shared an outage. Their steps were unequal, so they were no
group, and a burst lasts only 5 s. The cleaning stage dropped the highest rows, and the tail had a faint source's size.

**First attempt.** `experiments/settling_counters.patch`, last in 52628d7d, added a rival to the alarm test: any share of the counters that have just returned from over 20 s without readings
has an excess of its own size, which decays with a time constant of 8 to 120 s. A source refutes it by lasting, or by lifting other counters.
A path must beat it too: without that, the decay passed for a source that drives off in 2 of 10 restarts.

| Counters, time constant, excess over the level (20 sites each) | Alarms before | After |
|---|---|---|
| 4, 15 s, 2 to 6 times, rows of 10 s | 5 | 0 |
| 5, 15 s, 0.3 to 2 times, rows of 10 s | 10 | 0 |
| 3, 40 s, 0.3 to 1 times | 3 | 0 |
| 6, 40 s, 0.5 to 2 times | 6 | 0 |
| 4, 90 s, 0.2 to 1 times | 7 | 0 |
| 12, 20 s, 0.2 to 0.7 times | 1 | 0 |

**Cost.** A target source that arrives while its 4 nearest detectors are down alarms after a median of 43 s instead of 20 s, and 3 of 20 after over
90 s. With 12 down it is 36 s instead of 26 s, and with all 28 s instead of 26 s. Sources of 20 and 200 cps were not delayed.

**Why it was undone.** An independent check of the engine showed that it loses sources which arrive as 4 to 9 detectors return: 7 of 60 steady ones
in rain, 9 of 60 that leave within a minute, and 3 of 60 that halve. The slowest decay ties with a steady source for 40 s, and any later fall counts
for it. A miss is worse than this false alarm. Not tried: no rival in rain or for steps of a source's shape, and a source that may fall too.

**Fix.** The counters that shared the outage are a group with unequal steps (`groups`), so their pattern is the rival, and not their time course.
A later fall adds at most 4 nats to it. A path gains nothing against it, because a decay looks like a departure.

| Odds of that group, in nats | 4 or 6 counters restart high: alarms of 72 | Target among 4: within 90 s, of 36; median | 10 cps for 26 s among 4 or 9: found of 72 |
|---|---|---|---|
| None | 28 | 34; 26 s | 72 |
| 4, no fall | 0 | 20; 80 s | 54 |
| 1, no fall | 0 | 33; 34 s | 70 |
| 0, and the fall | 0 | 34; 36 s | 68 |
| -2, and the fall | 2 | not run | 35 of 36, among 4 |

These seeds, from 4620000, chose -1.5. My first guess, 4 nats, would have repeated the first attempt's losses.

On fresh seeds, from 4630000, 4 of 80 restarts alarm (95% bounds: 1.4 to 12%). All 40 targets alarm within 90 s, and 77 of the 80 brief sources are found.

**Open.** In rows of 10 s, the cleaning stage drops the highest rows, and 1 of the test's 10 restarts alarms a minute later. Odds that stop it lose brief sources.

**Tests.** `tests/engine/test_restarts_and_dips.py`. The logged case in `tests/known_issues/test_open_engine.py` is an expected failure, and so is the brief source of `test_open_brief_source.py` there (1 of 60 sites from 5590000).

**A second cause** showed in seed 3430005: at 1,112 s the group led by 17 nats, and a second later a source by 11. An outage makes several onsets equal, but each has its own
rain field under no change, and so its own zero. The shielded source had its highest statistic at an onset whose zero was 52 nats lower, and the group was not tested there.
It now is. Six counters that restart high then alarm on 0 of 40 fresh sites (from 5120000). Among four that restart, all 40 target sources alarm within 90 s, and 39 of 40 brief ones are found.
