# Sources found in backfill

## Problem

In one of six simulated runs with leader kills during a backfill, a correct `past_source` alarm was
followed by an alarm that never ended, with no source present. `tests/decisions/test_late_data.py`
reproduces it offline: a source of strength 8 for 60 s inside an outage of 230 s, then one detector's
backfill every 2 s, with and without a failover at the first alarm.

The cause is self-confirming. A track subtracts its predicted excess from the counts that the background
learns. If that offset outlasts the source, the levels are learned too low, and the shortfall then has
exactly the source's shape. Three paths led there: a follower adopted a past source with an open-ended
offset; the leader followed one across readings that had not arrived; and the live scan's longest
windows found the diluted excess and opened it as a present source.

## Changes

| Each row adds to the one before | Result |
|---|---|
| Before (200 runs, seeds 1000 to 1099) | 24 reported as still present, 8 split in two incidents, 2 missed |
| Mask a past track's detectors until it fades, also on adoption; wait up to 120 s for the backfill of the 8 nearest detectors | 6 still present and 2 missed in 80 other runs: the wait gave the live scan time to take the excess |
| During a backfill, a long window whose last third has lost half of the nearest detector's excess only stays a suspect; rescans ignore the present's watches | 5 still present, 1 split, 0 missed (seeds 1000 to 1099) |
| The same test on the fitted strength of all detectors; store waiting readings before adopting | 0, 0 and 0 in 200 fresh runs (seeds 2000 to 2099); 2 first locations over 25 m off |

The cost is delay: the median past alarm comes 184 s after the links return, not 96 s, in this worst
order of backfill. A source that is still there does not wait.
