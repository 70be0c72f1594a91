# Detectors that rise together, with a quiet ring

## Problem

The engine told a source from faulty counters by its ring. Walls can keep that ring quiet, so a source of 20 cps that lifted two detectors by 66 to 881 and 7 to 38 cps was
[missed on 17 of 20 sites, and `clear` on 9](bug-source-between-walls-is-clear.md). Each rule that alarms on such counts also alarms on some faults.

## What the counts can show

Take one detector that steps up, and a source 8 m from it behind walls that pass 2%. An oracle knows every level before the onset, and has 1,500 s on each side of it.

| Step | Strength of that source | Most that it adds to another detector | The oracle's expected nats against a fault |
|---|---|---|---|
| 40 cps | 4.1 cps | 0.05 cps | 0.08 |
| 100 cps | 10.3 cps | 0.13 cps | 0.5 |

An exclusion needs 6.9 nats, and a level drifts by 0.18 cps in an hour, so waiting does not help. With two detectors, a position and a strength fit any two steps. Only the priors differ:
counters on one cable step alike, and a source lifts its nearest detector far more than the next.

## The budget

20,000 detectors of which 1% fail a year give 3.8 faults a week. The engine's odds against a further fault, 4.4 nats for each of 8 neighbors, make a tenth of them shared, or 0.38 a week. That tenth is an assumption, and no field data tests it.

| Step fault, mostly of 30 to 500 cps; alarms of 40 | 0.5.0 | Others under 0.4 of the highest | Under 0.5 (chosen) |
|---|---|---|---|
| One detector, dry; in rising rain | 0; 5 | 0; 5 | 0; 5 |
| 2 or 3 on a cable, log SD 0.25 | 0 | 1 | 4 |
| The same, log SD 0.6 | 0 | 14 | 20 |
| Two unrelated steps of 2 to 100 cps | 9 | 23 | 23 |
| A neighbor adds 7 to 12 cps 30 s later | 4 | 12 | 7 |

The middle column is an earlier trial's, which compared the highest of the other steps and not their geometric mean. With the three kinds of shared fault equally likely, 47 of 120 alarm (30 to 49%), against 9 before.
That is 0.15 false alarms a week, against 0.03. If every shared fault alarmed, it would be 0.38. The promise is one a week, but the default budget for all faults is 0.05, so the rule is outside that budget.
It applies only while the corroboration threshold at the deadline is at most 3.4 nats, the odds of a shared fault with such steps. So a stricter budget or a higher fault rate turns it off.

## Options

| Option | Result |
|---|---|
| Alarm on one doubled detector | 1.2 false alarms a week for each kind of step fault, by the same arithmetic. Not built. |
| Alarm on unequal steps, with a limit of 0.4 | 8 of 10 sources alarm. The other two had steps of 62 and 29, and of 95 and 52 cps. With 0.5 both alarm. |
| Time the onsets by the second | Not built. Two adjacent counters that fail within 30 s share a cause as surely as within 1 s, and a source that drives in lifts them in turn. |
| Let the ring exclude a thousandth of the target near high pairs | The earlier trial: no `clear` on 20 sites. But an open cell can be demoted to blind, and it outlasts the fault. |
| An unverified item, derived from the quarantines (chosen) | It needs no new state, and ends with the fault or an acceptance. |
| That item for every high detector | A source in a garage is never `clear`. Three times as many faults then hold a region `undecided`. |
| That item for a lone mast only if it has doubled (chosen at first) | See below. It left `clear` over smaller steps, so [every high detector now has the item](bug-small-step-behind-walls-is-clear.md). |

## Cost

In 600 scenarios of the `false-alarm` campaign from seed 6110000, 41 faults double a detector. That is 3.3 a week in the city, each with a circle for the operator. If nobody accepts any, they last 0.24% of all regions' time, where 2% may lack `clear`.
This counts the faults' durations, and is no run of the engine. On 10 sites of `null` with stepped counters, the time without `clear` rose from 40% to 68%, and with a stepped group from 90% to 99%.

Two tests required `clear` after steps of 40 and 100 cps. Those steps now require the circle, and `clear` after the fault's end or an acceptance. A step of 20 cps has their old expectation.
