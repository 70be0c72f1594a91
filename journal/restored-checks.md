# Restoring the checks that 0.5.0 had loosened

**Found by** an independent comparison of the tests and checkers of 0.5.0 with those of 0.4.0 (fbafdb3). It listed 21 checks whose limit, timing, workload or
seed had changed.

**Cause.** The move to one transmitter of 200 B/s made recovery slower, and each miss was met by an allowance in its test. The port's traffic was added to the
history checker by exempting everything near it. So the suite passed, and hid what had become worse.

**Decision.** Each old form is back. One that the product fails is a strict expected failure, so the redesign of the radio will show which of them it repairs. A newer form
stays if it checks something more. Deleting the newer forms would have lost the coverage of central nodes and reloads. Leaving the failing ones unmarked would block every change.

| Id | Check | Loosened in | Restored | Today |
|---|---|---|---|---|
| WT1 | `chaos`: failover beside an absent peer | 2342a656 | 10 s, not 300 s | The recorded failover of 54 s is a miss again. |
| WT2 | `chaos`: catch-up and repair | 2342a656 | Timed from the fault's own end | One recorded catch-up is a miss again. |
| WT3 | `chaos`: re-route without a quorum | 2342a656 | Timed from the fault | |
| WT4 | The history checker beside traffic | babae610 | No rule exempts traffic; see below. | |
| WT5 | Simulation: a status agrees with the log | 403338d6 | A lost log excuses nothing. | No violation in the even seeds 0 to 452, of which 7 lose a log |
| WT6 | Simulation: the sites of even seeds | 67e386b7 | Every seed has its spread nodes and links again. An even seed also runs with central nodes. | All recorded seeds pass in both forms. |
| WT7 | A snapshot at 10% loss | 2342a656 | 120 s, beside the test of eight seeds | Passes, since a follower keeps the chunks behind a gap ([catch-up](catch-up-from-all-peers.md)) |
| WT8 | Backfill on a full transmitter | e93e3a1d | 1,500 B in 60 s, beside 290 B | Passes ([entries under loss](entries-under-loss.md)) |
| WT9 | A status while commits lag | 1bd8a94d | 50 s from the start, beside 35 s once `clear` | Passes (the same) |
| WT10 | A 4 km fence in one region | d392568d | The deleted test, beside that of a planned part | Expected failure, as in 0.4.0 |
| WT11 | Burst loss on a fence | 67e386b7 | 60 detectors with the default placement | Expected failure: p90 13 s, against 6 |
| WT12 | A peer restarts during a replacement | a97bc97e | The deleted test, beside that of a reload | Expected failure, as in 0.4.0 |
| WT13 | A neighbor keeps cited readings | bb29c45d | 20 cps with the regions cut apart, nearer to the border, beside 10 cps | Passes; see below. |
| WT14 | An adopted incident ends | 4ef06ba2, 1707024f | No further 48 s, for seeds 0, 1 and 3 | Passes. Seed 30 stays an expected failure. |
| WT15 | Return after a re-route | d9eebecd | Judged at 60 s alone | Passes |
| WT16 | Evidence age after a false claim | 1ef42e33 | Under 5 s, beside the mean | Passes |
| WT17 | Archive repair | 65b516a8, 07a80b26 | Both limits on the leader's bytes, and the wait of 60 s | The limits are expected failures. The wait passes. |
| WT18 | The backlog after a CPU shortage | a3f6a381 | The deleted test | Passes |
| WT19 | An action is confirmed in 2 s | 8890eb15, e522ba58 | The real 2 s, on clocks that the test controls | Passes |
| WT20 | The radio's bytes | 312106a8 | Also measured from 30 s after the warm-up, for 120 s, against the same targets | In one trial (seed 6000000, 2% loss) the busiest node sent 147 B/s (target 150), against 130 once settled. A reading took 32 B (target 30) in both periods. |
| WT21 | The planted fsync bug | 19ba45a4, 972a9d09 | The script without the wait and `resume`, beside the one with them | Both catch the bug. |

## Two old tests that were wrong

- **WT13.** The source stood in the corner farthest from the border. At 20 cps its alarm cites no reading of the neighbor, so the test fails at its precondition and checks nothing. No promise
  requires such a citation. The case with the regions cut apart passed at first, and failed in the same way after other changes. It now stands 30 m nearer to the border, with the same assertions.
  With one node down, the alarm cites none there either, probably because it precedes the halo's change of sender. That case stays at 10 cps, where it does.
- **WT19.** The old tests gave a real peer 2 s of wall time, and so failed on a busy machine. `tests/desk/test_replication_deadline.py` stops both desks' timers. A prompt peer must then confirm a
  note, a threat and a file without any timer at all. A peer that stalls for 1.99 s must give 200, and one that stalls for 2.01 s must give 202. The tests of durability keep their 30 s.

## The history checker

It reported 0, 2 and 0 false alarms in three histories in which 18, 41 and 17 incidents never came within 60 m of a true source. Now the hotspots, cargo and patients are true
sources under the common match rule, measured to their routes of the last 180 s. Any other incident is a false alarm, also at a departed stack. The deadline of 90 s and the rules on missed
sources and on ids hold beside traffic too. `benchmarks/main_job.py` counts false alarms by the same rule.

Removing the exemptions alone would have blamed the product wrongly in two further ways. `tests/evaluation/history/test_rules.py` tests each correction.

| Wrong report | Correction |
|---|---|
| A source on a road has no incident, because its estimate is nearer to a truck's route than to the source. | A report that fits both belongs to the source, unless its incident also follows the traffic elsewhere. |
| A source is "detectable" in rain (59 reports in one storm) or beside a truck, because the filter subtracted only the dry background. | The manifest records the true rates of rain and traffic. The filter subtracts them, with the 25% error that it allows for other sources. |

The second correction is looser than 0.4.0's rule in rain, and right. A ghost within 60 to 75 m of a route of the last 180 s still passes as the traffic's. The three histories were not checked again.

A third correction was tried and removed. A learned yard makes cells slow, which the checker reports as `clear` after a loss of coverage. Excusing a lasting fall after a stack's arrival
excused any lasting loss in a port. A bound from the stack's size would be wrong, because a few stacks can make a whole region slow. So the rule is that of 0.4.0, and can blame a yard wrongly.

## The second reading

An independent reader compared every row with 0.4.0, without running it, and found the excuse for yards. It confirmed the other rows, with these limits:

- WT13 is restored only in part. Its source of 20 cps was moved after that reading.
- WT17: `test_a_segment_waits_until_the_replica_has_applied_its_last_entry` was replaced in 65b516a8, and is not back.
- WT18 runs on the newer model of the CPU.
- WT19 is as strict on the limit of 2 s, but no test bounds the real latency.

**Cost.** `gammamesh simulate` makes half as many runs again. The restored tests take about 6 more minutes of one core.
