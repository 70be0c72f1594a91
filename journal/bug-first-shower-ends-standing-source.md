# A source that arrives just before a first shower can end as `signal_lost` (partly fixed)

**Found by** the `removal` campaign with its sources kept, seed 1130242.

**How it showed.** A 3.5 cps source arrived 110 s before the shower. Its incident ended at odds of 2.0 nats, and was listed again 28 minutes later.

**Cause.** In rising rain the threshold for a young source's end fell to even odds (`source-absence.md`). The test is repeated in each page
of the shower, and the odds of a standing source can stay near 0 for an hour.

**Fix.** That floor is 1 nat. This is a trade, not a better statistic: a silenced source is worse than a stale alarm.

All sources below have 3.5 cps and arrive up to 400 s before a first shower. The campaign's rows are computed from the recorded odds of
the `removal` sites 3522000 to 3522449. The synthetic sites are those of `tests/engine/test_absence.py`.

| Sites | Floor (nats) | Standing sources ended | Removed ones in alarm after 5 minutes | After 20 |
|---|---|---|---|---|
| Campaign | 0 | 15 of 424 | 5 of 178 | 3 |
| | 1 | 10 | 5 | 3 |
| | 2.5 | 5 | 7 | 4 |
| | No truncation | 2 | 10 | 8 |
| Synthetic | 0 | 4 of 40 | 12 of 40 | 1 |
| | 1 | 2 | 16 | 2 |

**What failed.**
- A floor of 2.5 nats fails the test that a removed source leaves the alarm in 20 minutes. On 59 other synthetic sites it left 14 in alarm then, against 5.
- Not lowering the threshold while the field still rises: 14 of 424. Most wrong ends come after the rise.

The scene now has [a veto](source-absence.md#the-scene-as-a-second-opinion).

**Tests.** `tests/engine/test_absence.py`, and seed 1130242 in `tests/known_issues/test_open_engine.py`.
