# Lost information ended an excess or a suspicion, and `clear` preceded a pending test

**Found by** the campaigns: `standing` 2000017 and 2000038, `weather-delay` 2000405 and 2000537, and `false-clear` 2000246, 2000254, 2000710,
2001097, 2001136, 2001284 and 2001300 gave `clear` over a source that the engine had seen.

**Cause.** An excess or suspicion ended once its likelihood ratio was under 2 nats, but rain and drift move any ratio toward 0. A suspicion also
tested only its assumed onset. And the last page's `clear` stood while a new change, an ended source or late pages awaited their test.

**Fix.** Both end only when dry counts exclude the target, and a suspicion also needs its cell's earlier onsets closed. A pending test withholds `clear`.

**What failed.** With the exclusion alone, a false excess in a blind cell never ended, because its baseline's variance grows with time. Dry time without
`clear` rose from 1.1% to 14.5% in three `false-alarm` weeks (`fixed`, `harbor`, 3130000 to 3130002). Runs of two days had not shown it.
The long-term comparison now ends such an excess, which gives 1.2%.

**Tests.** `tests/known_issues/test_campaign_seeds.py` replays the seeds above. The two `standing` sources are items, and still never alarm.
