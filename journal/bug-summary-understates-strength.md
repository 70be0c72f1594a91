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

That left 1 of 8 sources at 4.2 cps: the partial row in which it arrived had the highest published statistic, because a
later estimate is published early and then stands. So each statistic is now scaled to the time for which its estimate stood.

## Test

`test_an_incident_has_its_best_strength_and_both_ends_of_its_path`; `tests/report/test_logged_strengths.py`.
