# The replay summary understated sources in 60 s rows

Found by the independent check of files.

## How it showed

Sources of 15 cps that had left were listed at 3 to 7 cps.

## Cause

The row in which a source leaves is dealt over all its seconds, so the engine's last estimate is a fraction.
The summary showed the last estimate.

## Fix

It shows the estimate with the highest lower bound. The decisions still have that last update, which is what the
dealt seconds show.

## What failed

- The highest statistic left 1 of 8 sources at 4.2 cps: the partial row in which it arrived had the highest published one,
  because a later estimate is published early and then stands.
- Scaling each statistic to the time for which its estimate stood. An independent check of the clients showed that three
  hours at 10 cps then hid a rise to 60 cps in the last five minutes.

## Test

`test_an_incident_has_its_best_strength_and_both_ends_of_its_path`; `tests/report/test_logged_strengths.py`.
