# Nine failing seeds in a scorecard of 932

- **Found by:** `campaign scorecard --reference 2287582 --size 100 --first-seed 3640000`. All nine fail at 1d007f2 too.
- **Fix:** None has been tried, and no cause has been traced.
- **Test:** `tests/known_issues/test_campaign_seeds.py`, expected to fail.

| Kind and seed | Symptom |
|---|---|
| `simultaneous` 3640012, 3640076, 3640100 | A source of 8 to 11 cps in a slow cell is only `unverified`, within 5 m of its position. The first two later list that circle twice. |
| `simultaneous` 3640075, 3640108 | A standing source gets a second id. |
| `moving` 3640049, `strong` 3640067 | A moving source gets a second id. |
| `removal` 3640012 | A source that arrived in a first shower stays in alarm after its removal. |
| `hotspot` 3640013 | A brief ghost, 250 m from a source of 900 cps. 2287582 has none. |
