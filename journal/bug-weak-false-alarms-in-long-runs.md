# Two weak false alarms in 3.7 city-weeks (open)

- **Found by:** the `false-alarm` campaign at a827fea.
- **Symptom:** Seed 3601064 alarms on 3.5 cps at 385,229 s, with no event nearby. Seed 3601098 alarms on 3.1 cps at 393,376 s, in a shower, beside a counter that reports counts a minute.
- **Cause and fix:** Not traced, and none tried. Neither seed was run on an earlier engine.
- **Test:** Both are expected failures in `tests/known_issues/test_campaign_seeds.py`.
