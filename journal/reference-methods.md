# Reference methods: making the comparison hard to win

The targets are relative to an oracle and to practical methods, so a weak reference flatters the
engine. Both first versions were weak. Figures are from tuning seeds.

## The corroborated oracle

Delay p50 / p95 / p99 in seconds, 2,000 dry trials. The design's prototype measured 25 / 70 / 109.

| Corroboration to 4.4 nats | Delay | False alarms in 15 minutes of a hot detector |
|---|---|---|
| None | 16 / 65 / 94 | not run |
| The best hypothesis, without its strongest detector | 26 / 86 / never | 2.3% |
| The best cell, mixed over strengths, without any one detector (kept) | 25 / 76 / 105 | 1.1% |

Beside a detector, the best hypothesis has too high a strength, which the neighbours then refute for
ever. The kept rule gives 0.04 false alarms a week from hot detectors, within its half of the budget.

The Shiryaev-Roberts bound is loose by the overshoot: at 14 to 18 nats, alarms came at 0.37 to 0.49
of the bound. The oracle's threshold is lowered by 1 nat for that; the engine's is not.

This oracle finds 97.5% within 90 s on `grid`, 88% on `harbor` and 95% in a shower's rise. So 98% dry,
and 95% in rain, are at or beyond what knowing every background allows under this rule.

## The practical methods

Share of sources found within 90 s by the best of the four, each tuned to 0.1 false alarms a week on
200 to 300 episodes of each kind:

| What they may use | Share |
|---|---|
| A moving average, no corroboration | 0% |
| With corroboration | 13% |
| With a scale from neighbours' counts | 19%: showers set the threshold |
| With alarms inhibited while that scale changes (kept) | 62% |

The last step is what an operator would add after the first wet week, so leaving it out would have
been unfair.

Tuning on whole weeks would cost 30 weeks for each of 200 settings. Episodes of quiet time, showers
and faults are weighted by how often a week has them, and the tail is extrapolated exponentially.
The engine showed the weakness of that: its worst false alarms came from showers that graze a region,
which these episodes do not hold (see tracking.md). So the practical methods' thresholds are, if
anything, too low.

## The faint case

At strength 3.5 on `grid`, almost no placement gives the nearest detector only 2 cps. So the table
scales the strength at uniform placements. A source 3 m from a detector is then so weak that no
neighbour sees it, and no corroborating method finds it. The suite `dry` also reports the placements
at strength 3.5 whose nearest detector sees 2 to 5 cps.
