# Tests and gates were loosened when they failed

**Found by** an independent check of the tests' history.

**Cause.** A bound, seed or watch time was changed together with the code that broke it. In two cases a later change
made a test cover less, or replaced it with one that did.

**Fix.** Each is restored. One that then fails is an expected failure, beside the looser bound, which still catches a regression.

| Test | Had become | Restored | Result |
|---|---|---|---|
| `test_a_source_that_wraps_every_counter_alarms` | 45 s | 30 s | Passes on 9 seeds |
| `test_counters_with_three_times_the_dispersion_are_named` | 75% of 20 counters, on a picked seed | All of 5. The newer test also runs its first seed. | Passes |
| `tests/evaluation/composed/test_short_campaigns.py` | Watched until the rain stops | 5 hours more | Passes |
| `test_no_clear_precedes_the_alarm_of_a_source_in_undelivered_readings` | A cluster test without a source, which needed only half of the backfill | The source and its 500 s outage, on a cluster; all of the backfill | Passes |
| `test_a_source_alarms_before_moved_detectors_restart_and_stays_in_alarm` | Its move of 0.2 m no longer made a detector relearn | Also with 3 m | Passes |
| Simulation seed 2002594 | In no test | `test_a_source_on_a_low_background_alarms_after_full_disks` | Passes |
| `stacks` seed 0 | Unseen departures may alarm | No alarm, in `tests/known_issues/test_campaign_seeds.py` | **Fails** |
| `test_a_moving_source_is_handed_over_with_its_id_and_speed` | An error of 0.675 m/s at 2 m/s | Under 0.5 | Passes since [bug-coarse-speeds.md](bug-coarse-speeds.md) |
| `test_fringe_recovers_level_and_scatter_under_another_attenuation` | A median error of 4% at a scatter of 10% | 3.33% | **Fails**: 3.39% |
| `test_one_stack_slows_no_alarm_beyond_80_m` | 120 m | 80 m | Passes since [the margin's tail is bounded](yards.md#one-stack-is-one-site) |

The fringe's bound is about its typical error: 52 of 100 fresh seeds (from 3680000) exceed it. Three times the iterations leave that at 52.
Halving the smoothest prior gives the test's seed 3.17%, but 37 still exceed the bound, and that prior also decides first alarms. Neither was kept.
Three tests fail. The fringe and the 80 m had an attempt each, which was not kept, and so had the speed before its fix. [bug-departing-stacks-alarm.md](bug-departing-stacks-alarm.md) has those for the `stacks` seed.

| Bound | Attempt | Result |
|---|---|---|
| Speed | One more ring of velocities, with rings at 1.3, 2.1 and 3.2 m/s | The bound holds. The search has 121 velocities for 99, and a drifting source in `test_motion.py` is 71 m off, against 70. |
| Fringe | Half the prior deviation of the additive offset | The bound and all of `test_companions.py` hold. That offset was added against a ghost beside a second strong source, and the `hotspot` and `beside-hotspot` campaigns that would show its return were not run. |
| 80 m | A reach of 1.35 spacings for 2 | The bound holds, and `stacks` seed 0 has the same 3 alarms in 52 departures. Four tests of `test_yards.py` fail: three of the present reach, and that of the ground between several stacks. |

**Gates.** The scorecard has the gates of fcaf8eb again, beside the newer ones. CI does not run them. The last column is of 7545273.

| Gate | Had become | Restored | Last measured |
|---|---|---|---|
| False alarms | 12 in 20 city-weeks | 6 in 30 | Too few weeks |
| False clears | 0.1% of 4,000, containers apart | 0.1% of all 10,000, and 0.5% in each condition | 8 of 5,817: **missed** |
| Ghosts and duplicates | Only those of 60 s | None | At least 4 of 400: **missed** |
| Lost standing sources | 2 of 200 | None | 3 of 218: **missed** |
| Stale alarms | Dry minutes only | Rain too | Not recorded |
| Departures in an undeclared yard | Most unseen ones exempt | 1% of all | 286 of 5,549: **missed** |
| Delay | 1.5 points below the reference | Also not significantly below it. Paired trials replace the quantiles of other seeds. | -1.4 (-2.1 to -0.7): **missed** |

**Changes that stand.**

| Change | Why it is as strict |
|---|---|
| Old simulation seeds run without the later kinds of fault | That keeps the faults on which they failed. The 20 that draw a later kind pass with it too. |
| The fault generator spares the last complete archive. The checker admits halo citations and delayed acknowledgements of readings that a `resume` lost. | Only those readings are admitted, and both losses are expected failures in `tests/region/test_known_losses.py`. |
| The checker admits a scoring fault that a snapshot passed on | Every engine must be rebuilt in the end. |
| A replacement takes another node if the drawn one cannot lose its disk | The four recorded seeds still replace the same node. |
| The test of serial bursts waits for the backfill | Its deadline and assertion are the same, and fresh readings are meant to come first. |
| The relay that forges acknowledgements stops before the drain | It also discards its child's frames, so nothing can arrive until then. |
| The test of replaced decisions has a source | Without an incident, the desk takes nothing from the lost log. |

**Expected failures that are not strict.** 22 marks of the engine's tests are not strict, so a fix can pass unnoticed. Eleven of their cases pass by chance while their causes are open, and
a change of the engine can flip others. Since 0.5.0 `xfail_strict` is set. The eleven are plain tests, and four of their causes got fresh seeds that fail.
