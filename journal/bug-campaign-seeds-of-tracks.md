# Three campaign seeds with a second id or an unlisted source (open)

**Found by** the developer, in the campaigns that checked other fixes. Each also fails without those fixes.

| Seed | How it shows | Cause |
|---|---|---|
| `false-clear` 3621000 | A past source at a border gets a second id, 58 s after the first. | The second region's engine was replaced, and confirmed its track while it knew no id of its neighbor. |
| `simultaneous` 3622004 | A source has no alarm after 15 minutes, as in 1d007f2. | Not traced. |
| `moving` 3622001 | A moving source gets a second id, as in 1d007f2. | Not traced. |

**Fix.** None was tried. 3621000 passes since a restarted region has its neighbors' stored reports.

**Test.** Expected failures in `tests/known_issues/test_campaign_seeds.py`.
