# Two bursts on one cable passed for eight doubled detectors

**Found by** the `false-alarm` campaign, seed 3600218.

**How it showed.** A row of eight detectors rose from 33 to 280 cps for 5 s, and again 2 s later. That gave an alarm of 7.7 cps for 11 s,
although a faulty cable fitted better than a source by 70 nats or more in shorter replays.

**Cause.** Eight detectors that stay doubled for 8 s alarm without a test of their shape. That rule checked each bin of the fit. At the second
burst, the cleaning stage withheld the newest 4 s as a possible running total, and with them the two normal seconds. An empty bin passed the check.
A bin of 2 s can also average one normal second away.

**Fix.** The check reads each of the 8 seconds from the stored counts. A zero counts as no reading, because a saturated tube can send it.

| Synthetic sites, paired seeds from 3690000 | Alarms before | After |
|---|---|---|
| Two bursts of 4 or 5 s on eight detectors, 1 to 3 s apart: of 60 | 20 | 1 |
| The same with no second between them: of 20 | 13 | 8 |
| 8 to 12 detectors that stay at 2 to 4 times their level: of 20 | 20 | 20 |
| The same with 10% of the readings lost, within 48 to 80 s: of 20 | 16 | 16 |
| 2,000 to 50,000 cps among counters that clip, wrap, fold back or send zeros: of 80 | 80 | 80 |

Every alarm of the last three rows comes in the same second as before.

**What remains.** Bursts that adjoin for 8 s have the counts for which `docs/detection.md` promises an alarm. The one alarm left in the first row was not traced.

**Test.** `test_two_bursts_on_eight_detectors_raise_no_alarm` in `tests/known_issues/test_campaign_seeds.py` scores the seed's 1,000 s around the alarm.
`tests/engine/test_rivals.py` has synthetic pairs of bursts.
