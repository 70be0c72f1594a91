# `clear` over a source that its container cancels at the nearest detectors (partly fixed)

**Found by** the `false-clear` campaign, seeds 2000445 and 2000559. `clear` lasted 214 s and 64 s past the deadline.

**Cause.** The nearest detectors decide a cell's test, so the cell excluded the target. The other detectors showed a rise of 10 to 18 nats.
Nothing withheld `clear` for it below a suspicion, which needs about 20 on that scale.

**Fix.** `engine/residual_rises.py` withholds `clear` while the screen shows 11 nats for a dry onset that is due.
Seed 2000559 passes, and the false `clear` of 2000445 lasts 22 s.

**Options.** The 160 synthetic sources are the 1% of containers that leave under 35% of the excess. The cost is from 32 `dry` seeds from 3520000.

| Start and end (nats) | Sources under `clear` | Mean time under `clear` (s) | Dry time not `clear` |
|---|---|---|---|
| No test | 118 | 336 | 0.19% |
| Chosen: 11 and 9, for onsets up to 6 minutes old instead of 15 | 104 | 240 | 0.45% |
| 11 and 9 | 99 | 175 | 0.73% |
| 11 and 9, but 12 to start after 8 minutes | 99 | 183 | 0.51% |
| 10 and 9, likewise | 93 | 169 | 0.85% |
| 10 and 9 | 93 | 149 | 1.35% |
| 10 and 7 | 82 | 131 | 2.51%, above the gate |

Those seeds also have 4% more decisions. The older onsets caused `bug-tide-withholds-clear.md`.

**What failed.**
- Starting at 10 nats passes 2000445, which has 10.1 at its deadline. But pure noise reaches 10.2 in `test_a_quiet_region_becomes_clear_and_stays_clear`.
- A template of the source and its shadow. In a Gaussian model with 0.2% false positives it finds 47%, and a plain source of any strength 48%.
- Deferring the exclusion of the cells beside a rise. An exclusion is final, and 2000559 had 9.8 nats at that moment. The roughest field, which an exclusion assumes, later took most of them.

**Open.** An oracle that knows the position, the onset, the levels and the remaining rise has a median z of 4.5 at the deadline for the other 104, and at most 6.5.
Noise alone reaches 4.5 in 0.4% of a region's pages, and 4.2 in 1.4%.

**Tests.** `tests/engine/test_contained_sources.py`, with two expected failures, and `tests/known_issues/test_campaign_seeds.py`.
