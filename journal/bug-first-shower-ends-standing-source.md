# A source that arrives just before a first shower can end as `signal_lost` (open)

**Found by** the `removal` campaign with its sources kept, seed 1130242.

**How it showed.** A 3.5 cps source arrived 110 s before the shower. Its incident ended at odds of 2.0 nats, and was listed again 28 minutes later.

**Cause.** In rising rain the threshold for a young source's end falls to even odds (`source-absence.md`).

**What failed.** A higher floor, on 59 fresh sites of `tests/engine/test_absence.py`. It only trades this error for a far commoner one.

| Floor (nats) | Standing sources ended | Removed ones in alarm after 5 minutes | After 20 |
|---|---|---|---|
| 0 (kept) | 0 | 24 | 5 |
| 2.5 | 0 | 40 | 14 |
| 7.6 | 0 | 50 | 34 |

A fix needs a better statistic. The oracle of `source-absence.md`, which knows the field, gains about 2 nats.

**Test.** An expected failure in `tests/known_issues/test_open_engine.py`.
