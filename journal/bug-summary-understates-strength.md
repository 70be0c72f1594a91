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

This is partial: in the finder's script 1 of 8 sources is still listed at 4.2 cps, against 3 of 8 before. The
partial row in which that source arrived has the highest statistic.

## Test

`test_an_incident_has_its_best_strength_and_both_ends_of_its_path`.
