# A source that others' changes absorbed could not be dated, and never alarmed

**Found by** the `simultaneous` campaign, seeds 3622004, 3640076 and 3640100.

**How it showed.** Four sources arrive in one second. One of 9 to 11 cps, 34 m or more from every detector, is only an `unverified` item after 15 minutes.

**Cause.** The other sources' changes take its step for their scatter, so the classifier has only about 15 nats. The sum of sources is certain of it
within about 70 s, but tracks a faint source of a local step only if its own counts date it within 2 s. That dating reads 8 s on each side,
which gives such a source less than the 10 nats that it needs.

**Fix.** A source that those seconds cannot date is dated from 90 s on each side, and must then lie within 8 s of the step.
This applies only while the fit shows under 14 nats of its step: the classifier decides on any other. The three seeds pass.

**What failed.** The controls have a source of 7 to 25 cps, and another change 125 m or more away within 10 s of its arrival.

| Attempt | Seeds that pass, of 3 | Second incidents at 60 groups of 1 to 5 counters that step up by 10 to 30% (from 3690000) |
|---|---|---|
| None | 0 | 22 |
| The longer dating for every undated source, within 8 s | 3 | 34 |
| Within 4 s | 3 | 31 |
| Within 2 s | 2 | 29 |

The fit showed 30 nats or more at those groups, and 14 or less at the absorbed sources. That chose the last condition.

| Paired fresh seeds | Before | With the fix |
|---|---|---|
| 250 `simultaneous` runs on `harbor` (from 3690000, and without a gap from 3691000) with a source not in alarm | 10 | 7 |
| Second incidents at 60 such groups (from 3691000) | 27 | 28 |
| At 60 departing stacks | 40 | 40 |
| At 60 departing trucks | 0 | 0 |

Only the runs in which the new condition can act were run both ways. Five of the seven runs that still fail have a gap, and none was traced.

**Tests.** The three seeds in `tests/known_issues/test_campaign_seeds.py`, and 3640100 in `tests/evaluation/composed/test_recorded_seeds.py`.
