# A source that grew or decayed without a step was missed, cleared or misestimated

**Found by** the independent check of the engine, with `replay`.

**How it showed.** 0 to 20 cps in 8 hours raised no alarm on 11 of 12 sites, and its detectors were quarantined. 0 to 14 cps in two days
was `clear` for 99% of the time. A source that grew from 5 to 40 cps after its alarm stayed listed at 5. One that decayed stayed in alarm after its removal.

**Cause.** Only steps were tested. The smoother's levels absorbed everything slower, and an estimate was final after its first minutes.

**Fix.** Each detector has a long-term rate, which the newest 256 s are compared with every 512 s (`long_term_baseline`, `long_term_peaks`,
`long_term_reviewer`). A source-shaped excess withholds `clear`, and alarms once it leads every other shape by 6.9 nats. A known source
is located again or ended. What the levels had absorbed moves to the source's excess, which changes no predicted rate. A lasting rise at a
known source is taken as its growth, so its detectors are no longer quarantined for it.

**What failed.**
- Correcting the levels by ending the source's change and starting another reopened that onset. After a decay it was never verified.
- The region's scatter as the drift, with the roughest field: the source's fringe inflated both, and its evidence stalled near 50 nats.
- A penalty on the group's shape let 1 of 768 faulty groups alarm. With none, no group led by less than 0.7 nats where it was an item.
- A margin of 6.9 nats over faults: a single fault reached 6.4 in 1,536 draws. The corroboration threshold is now added.
- Freeing only a jump at a growing source: the ramp within a wide bin still passed for a departure. Its bins are now transient too.

**Cost.** In single comparisons of simulated sites, no alarm came from drift, snow, melting, tides, local rises, faults or yards (736 to 1,536 each).
An item came from 3% of tides, 5% of rises of 40 to 120 m radius, 36% of those of 20 to 40 m, and 17% of yards that had no record of their stacks.
Three `false-alarm` weeks (`fixed`, `harbor`, 3130000 to 3130002) had no alarm, and 1.00, 0.56 and 2.02% of dry time without `clear`, against 0.84, 0.54 and 1.83% at 2287582.

**Tests.** `tests/engine/test_gradual_sources.py`, and the `gradual` campaign.

**Cost, together with the other engine fixes.** Part of a `campaign scorecard --first-seed 3200000`, 1a657a5 against 2287582, on a loaded machine:

| Measure | 1a657a5 | 2287582 |
|---|---|---|
| False alarms in 0.33 city-weeks | 0 | 0 |
| Dry time not `clear` (16 seeds) | 2.29% | 2.21% |
| Alarms for 298 departures of stacks | 16 | 18 |
| False `clear` of 76 sources in the open | 0 | 0 |
| Engine CPU in `false-alarm` / `stacks` | 3,090 / 396 s | 2,933 / 322 s |
