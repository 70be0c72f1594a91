# Verified history

## Problem

Release 0.1.0 tested windows of at most 25 minutes against a filter that kept learning. Whatever the windows missed became
background: a source that arrived in a gap, in a shower, or beside a hotspot. Its safeguards lived in memory, so a leader
change dropped them. This design replaces those of `engine-architecture.md`, `clear-in-rain.md`, `rain-field.md`,
`scan-screening.md`, `past-sources.md` and `tracking.md`.

## Decision

The background is frozen at a verified time. The counts since then stay in bins that widen with age, and a smoother refits
them. Each bin is an onset that every cell must exclude before the verified time passes it. Gaps, late readings and restarts
then need no mechanism of their own. Checkpoints hold the open bins, and followers score like the leader.

Tuning used seed 5 of `evaluate` and campaign seeds below 2,000. Campaign seeds from 10,000 were a first fresh check, and
their failures guided the guards below, so they are no longer fresh.

## Dry delay

1,500 paired trials on `grid`:

| Variant | p50 / p95 (s) | Within 90 s |
|---|---|---|
| Release 0.1.0 | 31 / 83 | 96.4% |
| An independent error on every detector's step | 39 / 104 | |
| Corroboration of 4.4 nats | 32 / 89 | |
| Corroboration of 3.4 nats (chosen) | 28 / 79 | 96.6% |

With 3.4 nats, 22 of 2,000 hot detectors alarmed, 1 of 600 bursting ones, and 0 of 600 drifting ones.

## Rain

- **Adding the field back.** The fitted field takes part of a source, so it has to be restored before a cell is verified. A
  plain mean left cells unverified for ever: 23% of dry time was `clear`. Weighting by each step, and letting the field's
  pattern fade, gave 6% in the first hour of a first shower, 27% in that of a second, 90% in hours 1 to 3, and about 100% later.
- **Leakage.** That fit returns about 2.75 of a source of 3.5. `rain_leakage` widens the limit by this share.
- **Repeatability.** Its moment estimate stuck at 0.07. Over-relaxing it gave 0.045 after two showers. Forcing 0.03 raised
  the sources found within 90 s in a learned rise from 77% to 84%, so faster learning is the known way to gain there.
- **Wrong guess: showers on one region are enough to tune on.** Whole weeks on the campaign ground truths, at commit c5bde81,
  gave 1.6 and 3.4 false alarms a city-week on `grid`, and 6.6 and 17.7 on `harbor`. Most came from showers that only graze a
  region, which hardly move its mean field, and from bursts along a row. Wetness now follows the highest local field, the
  thresholds grow with the surrounding misfit and the onset's age, and a strong step waits up to 10 s for a burst to end.
  In 180 grazing showers a layout, that took false alarms from 1 to 0 on `grid` and from 2 to 1 on `harbor`.
  Fresh weeks at 4a94e08 still gave 4.0 and 6.1 a week on `grid`, and 6.1 and 8.8 on `harbor`, so the guards did not remove the
  cause. The slowest runs held most of the alarms, so a run that is cut off understates the rate.

## Incidents

- At c5bde81, 4 to 7% of removed sources stayed in alarm. A region had followed the fringe of its neighbor's source, and
  reopened it. A source more than half a spacing outside now belongs to the neighbor alone.
- A source that had already left when its late readings arrived had no cited readings, so it was never published: 8 of 228.
- A source at 8 m/s stays one incident in about 90 of 100 trials. A region that saw it earlier can keep a standing track at the
  old position, and claim the incident from there. Releasing such a track fixed one of the four failures examined, and left
  the rate on 100 other trials at 91. The others lose the incident's name at a border.
- The fringe test projected a source's ceiling onto the excess, so a high ceiling near one source explained another 100 m away.
  Capping it at each detector took pairs that arrive together from 67% to 98% with two incidents. Two of 2,000 cps stay at 30%.
- Late readings were tested only at page ends. On nine detectors, a step beat faults at no page end before rain could explain
  it (simulation seed 20). Wrong guess: the field's variance in a gap. Undecided steps are now also tested between page ends.
- Half of the `composed` stacks stand during the calibration, so their departure has no remembered level. Departures alarmed
  in 27 to 33% of cases there, and 5 to 7% on `fixed`.

## Cost

Threads across regions made `replay` slower, and were removed. A region-second costs about 0.065 ms when dry, 0.10 to 0.14 ms
over weeks, and 0.2 to 0.35 ms with rain or sources. Release 0.1.0 took 0.04 ms when dry.
