# Promises and targets that are still missed (open)

**Found by** the project's own campaigns and benchmarks, and a comparison of the manual with the promises. The figures are those known at 2287582.
The README has the present ones.

| How it shows | State |
|---|---|
| 96.1% of sources on `grid` and 84.4% on `harbor` alarm within 90 s, and 73% in rain. | An oracle that knows every background misses 2% and 12%, so that share has no fix. The gap to it was not attempted. |
| The 90 s hold only in covered cells. `clear` is allowed over a new source for 180 s, for 900 s in slow cells, and for ever in blind ones. | The same |
| `clear` holds for 25 to 40% of a shower and the hour after it, and for 21% of the time in yards. | Not attempted |
| One false alarm a week is neither shown nor refuted: 1 in 4.17 city-weeks, with 95% bounds of 0.006 to 1.34 a week. | Not shown for the present engine either |
| A leader's death delays an alarm by 26 s at p99, against 10 s. At 10% loss, commits resume in 18 s, against 8 s. | Not attempted: speed or radio work |
| A leader transmits 756 B/s over about 20 links. 200 B/s is enforced only for each link. | The same |
| At 10% loss, a 35 s outage takes 400 s to backfill, 2 of 3 bad clocks were not fully reported, and 2 of 351 `confirm=true` reads timed out. | The same |
| Re-routing takes over 15 s on a long fence. A disc of 30% dead detectors cuts off a survivor in 3.6% of trials. | The same |
| A node needs 120 MB, against 100. The rates of scoring and `replay`, and the console's p99, miss their targets. | The same |

**Tests.** None is an expected failure. The scorecard and the benchmarks measure these, and CI does not run the scorecard.
