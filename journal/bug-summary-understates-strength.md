# The replay summary understated sources in 60 s rows

Found by the independent tester of files.

## How it showed

Sources of 15 cps that had left were listed at 3 to 7 cps.

## Cause

The row in which a source leaves is dealt over all its seconds, so the engine's last estimate is a fraction.
The summary showed the last estimate.

## Fix

It shows the estimate with the highest statistic. The decisions still have that last update, which is what the
dealt seconds show.

## Test

`test_an_incident_has_its_best_strength_and_both_ends_of_its_path`.
