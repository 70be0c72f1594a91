# A departed stack's alarm stays beside a real source

- **Found by:** the recorded seeds, `false-clear` 2001261, which passed at 1d007f2.
- **Symptom:** A stack from before the calibration leaves, and alarms at 2.4 cps. A source arrives 50 m away, 130 s later, and gets its own
  incident. Both stay open, and the checker counts the first as a second id of the source.
- **Cause:** The stack's alarm is the known false alarm of an unseen departure; 1d007f2 raises it too. There, the two incidents were
  merged three times and reopened twice, and the source ended at 7.4 cps for 3.8. [Close sources](bug-close-sources-share-incident.md) now stay apart.
- **Fix:** None. Merging them again would hide real sources 50 m apart. The checker is unchanged.
- **What failed:** A margin of 0 nats instead of -4 against an unseen departure on open ground. This seed passes, and `false-clear` 2000511 does not.
  Of 100 target sources (from 3692000), 98 instead of 99 alarmed within 90 s, at a median of 28 s instead of 26.5. [yards.md](yards.md) has its cost to fainter ones.
- **Test:** That seed in `tests/known_issues/test_campaign_seeds.py`, now expected to fail.
