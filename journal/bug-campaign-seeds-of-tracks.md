# Campaign seeds with a second id (open)

**Found** in the campaigns that checked other fixes, and by [a scorecard](bug-scorecard-seeds-from-3640000.md).

`false-clear` 3621000 passes since a restarted region has its neighbors' stored reports. A past source at a border got a second id after 58 s,
because the second region's engine was replaced, and confirmed its track while it knew no id of its neighbor.
`simultaneous` 3622004 is in [its own file](bug-absorbed-source-is-undated.md).

## Moving sources

| Seed | Cause | Attempt |
|---|---|---|
| `moving` 3622001 | A source at 1.6 m/s was last estimated at 0.2 m/s. It is found 276 m on after 147 s, beyond the reach of that speed. | 1 m/s more in the speed bound |
| `moving` 3640049 | Its owner lists it as standing again, so the next region takes it for a separate source 100 m on. | A report of a source that moved in the last 180 s is not separate |
| `strong` 3640067 | It is listed as standing from one second, and next seen 460 m on, while its first region still lists it. | A course that leads back to a neighbor's brief report continues it |

**What failed.** Each attempt passes its seed, but gives two real sources one id, which can hide the second from an operator. None was kept.
The fresh runs are 130 of `moving` and 100 of `strong` on `harbor`, from 3690000. Each control has 30 `grid` sites with two sources of 4 to 10 cps, from 3693000.

| Attempt | Fresh runs with a second id, of 9 before | Control | Shared ids before | After |
|---|---|---|---|---|
| Speed bound | 9 | One vanishes at 1.2 m/s, and another appears 210 to 380 m ahead | 21 | 27 |
| Not separate | 8 | One parks, and another appears 100 to 180 m ahead | 2 | 8 |
| Course | 9 | One arrives and stays, and another drives away from it, starting 200 to 300 m off | 0 | 11 |

**Test.** Expected failures in `tests/known_issues/test_campaign_seeds.py`.
