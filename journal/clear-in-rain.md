# `clear` after a shower's rise

## Problem

A source of strength 3.5 that arrives while a shower rises is often absorbed by the background filter. The absent test's
reference is 300 s old, so five minutes later it compares the source with itself, and the region reports `clear`.

## Options

Each option only withholds `clear`, so all were scored on recorded runs of seed 7. False clears are at the deadline of the
source's cell, over covered and slow placements. Clear time is over runs of 3 days, in which first showers weigh more than
in a week. The first rows have 366 placements and 8 runs.

| Option | False clears | Clear in rain |
|---|---|---|
| None | 26 | 93.4% |
| Test every cell against the state from before the rise, at 0 nats | 8 | 82.7% |
| The same at 3 nats | 1 | 75.9% |
| 1.5 nats | 3 | 79.5% |
| 1.5 nats, plus the cell's highest earlier ratio | 1 | 74.9% |
| 1.5 nats, with the field's deviation from a local plane restored to the excess | 1 | 76.1% |
| 0 nats, on the contrast between the cell's detectors | 1 | 76.3% |
| Strict: the last three together (1,213 placements, 12 runs) | 0 | 73.9% |
| Chosen: the same at 0 nats, with a tolerance of 3 nats on the highest ratio and the contrast | 0 | 78.1% |

Wrong guess: that an old reference with its response variance is enough. The local field keeps absorbing the source after
the rise, so the ratio of a cell with a source fell from +23 to -6 nats in 10 minutes. The plane and the contrast each
fail on different sources, so both are used. The check also needs its own anchor: `Baseline` releases its anchor on the
absorbed ratio. Testing only the planned cells left 4 of 10 false clears. Withholding `clear` only during the rise left all 10.

The cell classes are unchanged. Unverified cells keep the region `undecided`, as lost coverage does.

## Result on fresh seeds

    gammamesh evaluate rain --case rise --trials 400 --seed 9041
    gammamesh evaluate weeks --trials 10 --seed 9042

| | Before | Chosen | Strict |
|---|---|---|---|
| False clears, covered cells | 0 of 138 | 0 of 138 | 0 of 138 |
| False clears, slow cells | 29 of 311 | 1 of 311 | 0 of 311 |
| Both, with the 95% bound | 29 of 449 (under 9.1%) | 1 of 449 (under 1.2%) | 0 of 449 (under 0.82%) |
| Clear when dry, 10 region-weeks | 99.89% | 99.89% | 99.89% |
| Clear in rain | 95.33% | 90.90% | 85.25% |
| CPU-s of the weeks, one run each | 273 | 268 | 271 |

The detection shares and delay quantiles are identical in all three. The target of 0.001 is missed, and 449 trials could
not show it in any case.

The strict setting is clear for only 54% of the rain in `test_a_day_with_weather_is_clear_without_a_false_alarm`, which
requires 60%, so it was not chosen. A tolerance of 1 gives 58% there. A tolerance of 2 gives 60.3% and also has one false clear.

## Left open

* With the chosen setting, 3 of 1,213 tuning placements had a `clear` at some time from 200 s to 40 minutes without an alarm.
  Later times were not measured.
* The check ends after 5 hours, and its anchor does not survive a restart. A follower does not run it, so a new leader
  can report `clear` over a source that was absorbed before the election.
* The absorbed source still raises no alarm.

## The target of 60%

With verified history, 24 regions that had learned a shower (seeds from 4600000) were `clear` for 42% of the next one and the hour after it: 53 to 100% in most showers that add under 12%, and
at most 35% in those that add over 25%. By then counting noise is only a tenth of a step's variance. The rest is how each detector's response differs from the last shower's, which the model has right: the mean squared z is 0.95.
Without `rain_leakage`, the share is 59%. But that is the measured quarter of a source that the fitted field absorbs, so the exclusions would be false. The target is missed.
