# The false-alarm rate of 0.5.0

**Problem.** P5 needs at least 12 weeks of a city of 20,000 detectors. Scoring every second of them costs about 70 core-hours.

| Option | Cost | What it can show |
|---|---|---|
| Twelve whole weeks | About 70 core-hours | All causes |
| Every shower and fault, and the dry time around them (chosen) | 31 core-hours; the estimate was 25 | Rain and faults in 12 weeks, but noise in only 2 |

**Method.** `benchmarks/false_alarms.py`, 588 seeds from 5140000. Seeds through 5140321 ran at 603d5038. The others ran at 897fda2c, which has the faster engine
and later changes to tracking, but the same thresholds.

| Cause | City-weeks | Incidents | Episodes above -8, -6, -4, -2 and 0 nats of the alarm test |
|---|---|---|---|
| Fault | 12.0 | 6 | 106, 47, 12, 2, 1 |
| Rain | 12.0 | 0 | 73, 21, 5, 1, 0 |
| Noise | 2.1 | 0 | 95, 34, 1, 0, 0 |

**Seed 5140380.** One counter stepped up in dry weather, and alarmed 25 s later with a margin of 0.3 nats. None of 240 synthetic steps of 40% alarmed (seeds from 5901000). It is not fixed.

**Seed 5140564.** Eight counters along 240 m of one cable burst together, and the search for pulses raised five alarms in 43 minutes. The margins above had given no
warning, because they record only the alarm test of steps. So a tail estimate from near misses would have been wrong.

- **Cause.** The rivals of a pulsed source are one counter and a regular group. A cable with gaps is neither, so a source at one of its ends was the best of three bad fits.
- **Fix.** A pulsed source is corroborated only if it explains more of the series' chi-square than it leaves, beyond noise. Otherwise it stays an unverified item.
- **Result.** That seed has 1 alarm instead of 5. Synthetic cables alarmed on 13 of 66 sites before and on none after, and on none of 60 fresh ones. Of 74 true pulsed sources, the same 73 alarmed at the same times.
  The rule only removes alarms, but it was made after this run, so the 6 alarms remain the measured figure.
- **Open.** Five of the eight counters are adjacent at the edge of the site, three of them on one mast, and a source there explains about half. A stricter share would be tuned to this one case. A replay of that fault without its earlier days has 8 alarms, and had 9.
- **Tests.** `test_bursts_on_a_long_cable_with_gaps_raise_no_alarm` in `tests/engine/test_pulses.py`, and the expected failure `tests/known_issues/test_open_bursting_mast.py`.
