# Testing the end of a source in rain

## Problem

`removed_source.py` removes 49 sources of 3.5 cps while a first shower rises. At 93ee892 it failed on all 5 fresh seeds: 4 to 9 were in alarm
after 5 minutes, and up to 5 after 26. The same test ended a source that stayed (`standing` 1000028), where it gave 11.8 nats for an end.
`source-changes.md` blamed the field's error and the renewed departures. That guess was wrong.

## Options

The fits of 95 removed and 95 standing sources were stored, so that each statistic could be tried in seconds. The table gives the log odds of an end.

| Statistic | Lowest removed, 5 min | Lowest removed, 26 min | Highest standing, 26 min |
|---|---|---|---|
| The contrast's step (93ee892; no value if its screen is quiet) | none, none, none, -2, -1 | -11, -10, -7, -3, -1 | -14 (of 46) |
| The exact likelihood of each detector's time course, with the fitted field | -4, -3, -2, -1, 0 | 2, 4, 5, 7, 7 | -2 |
| The same with the true field (an oracle) | -2, 0, 0, 0, 0 | 2, 6, 7, 8, 9 | -3 (of 46) |
| The same with a local field from a ring of detectors | -3, -3, -2, -1, 0 | 2, 2, 4, 5, 7 | -3 (of 46) |
| The fitted field, and the true spread of the responses | -6, -4, -2, -2, -1 | 2, 3, 7, 7, 8 | -2 |
| The fitted field, and a source prior twice as wide | -4, -3, -2, -1, 0 | 3, 4, 5, 7, 7 | -2 |
| The fitted field, and 24 detectors instead of 12 | -4, -3, -2, -1, 0 | 2, 4, 4, 6, 6 | -2 |

So the loss was in reducing each detector to one step. The field, the priors and the patch hardly matter. `absence.py` runs the background filter
again for each possible end, with the smoother's own kernels. With ends only at bin edges, the lowest odds after 12 minutes were -11, against -3
with ends inside the wide bins.

## Where the oracle cannot decide

After 5 minutes the oracle, which knows the field, gives odds under 2.5 nats for 8 of 95 removed sources. Their evidence grows again only as the rain
decays. So in rising rain the threshold falls to even odds within 3 minutes (now 1 nat: `bug-first-shower-ends-standing-source.md`). The incident then ends as `signal_lost`, and a suspicion holds the position
until the counts exclude a source there. The test goes on, and at odds of -7.6 the end is withdrawn and the same incident is listed again.

The price is paid by sources that arrive within about 8 minutes before a first shower rises, and stay. In the campaigns' first showers, 3 of about 175 sources
of 3.5 cps lapsed in this way (`removal` scenarios 1130227, 1130242 and 1130263 with the sources kept), against none on those seeds at 93ee892. One regained its id
after 28 minutes, and the runs of the others ended first. An ended incident was then remembered for 30 minutes, and now is for a day.

`removed_source.py` now leaves 0 to 3 in alarm after 5 minutes and none after 26, on seed 0 and on 18 others (on 13 of them only its rain half was run).

## What failed

- **Even odds for every source.** 5 of about 140 sources that had stood for up to an hour lapsed in a first shower (the campaigns' rain). That would
  be about 0.6% over 24 hours, too close to the limit of 1%. At 2.5 nats, 3 older sources still lapsed, after 20 to 30 minutes of steady
  rain: their odds crept up, probably as the bins of the rise were merged. A source that has stood for 1,000 s now needs the full 7.6 nats, and those 3 stay.
- **Even odds in a gap.** A young source has probably left during 7 minutes without readings, by the prior alone: 1 of 98 standing sources lapsed, and
  `rain_during_outage.py` allows none of 16. An end in a gap needs the full 7.6 nats, and a rise across a gap lowers no threshold.
- **Forgetting.** At the side of a shower, the odds rose from -60 to +2 as the bins of the rise were merged. A heavier tail for the shared field error
  and a wider error for single detectors changed nothing there. An end that has once been excluded by 12 nats now stays so, which gave -33.
- **Letting the contrast veto an end** with "weakened". In rain it takes a removal for a partial one, and then re-estimated the absent source. Only a
  faulty detector vetoes now.
- **Withdrawing an end at odds of 1 to 100** revived 1 of 330 removed sources for 12 minutes.
- **Skipping the test where the smoother's step excludes an end.** That statistic reached 23 nats against true ends, so no safe cut saves much.
  The test takes 2.5% of the engine's time in `weather-delay`.

## The scene as a second opinion

At the side of a strong shower this test gave up to 18 nats for the end of a source that stayed, because it takes the fitted field as exact. The scene fits the field and the
source together, and gave -1 there. Alone it is the weaker and noisier statistic, so it only has a veto. Both were recorded every 128 s, with ends disabled, for sources that add at most
7 cps and arrive up to 400 s before a first shower (24 sites, seeds from 4600000, which also chose the rule).

| Rule | Standing sources ended, of 74 | Of 54 removed ones, those that end later |
|---|---|---|
| This test alone | 5 | |
| No truncation | 2 | 3 or more, one of them never |
| The scene must agree (chosen) | 1 | None among the 8 slowest |

The remaining one ends once its arrival has left the scene's window. The price is `tests/engine/test_absence.py` seed 6: 20 minutes after its removal the odds are 1 to 2 nats, like those
of the standing source of seed 36. No rule can pass both, so it stays in alarm, and ends after 41 minutes.

## A removal that passed for an obstruction

`removal` 1000019 was no matter of weak evidence. A sharp change is tested without the bin that holds it, and the obstruction with it: 113 nats
against 123. On the same readings the end has 143. They are now compared at the same edge.
