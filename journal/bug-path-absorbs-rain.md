# A moving source's path absorbed a shower

Found by an independent test of the system's limits.

## How it showed

Three patients of 140 cps walked along one edge of a region in its first shower, while some seconds were missing. Incidents of 50 to 135,300 cps
opened 200 m from any source, on 6 of 36 sites. With one patient, the engine subtracted 7 to 9 cps from detectors to which it added 1 cps.

## Cause

The rain field is fitted to the counts less the paths, and a path to the counts less the field. In rising rain the field lags, so each fit of a path
gained from a flatter excess, and the next field held that much less rain. The path got flat in two ways. Its `radial` term had no bound, and reached 2.5,
which is a negative attenuation. It also receded from the site while its strength grew. When it ended, the rain returned as a step.

## Fix

- In rain, `PathWindow.compute_residuals` removes each bin's common rise, so a path gains nothing from the field's error.
- `radial` enters through a hyperbolic tangent where it is positive, so the attenuation cannot be negative. Stored paths open unchanged.

Of 24 fresh sites from seed 6100001, none has a false incident (at most 14%, at 95%).

## What failed

I took the missing bound for the cause, as an earlier trial with a clip at 1 had. With the smooth bound alone, 1 of 10 sites still failed: its path grew from 412 to
27,662 cps within 70 s, while the fitted field fell from 0.37 to 0.01.

## Cost

In rain, a source far outside the region loses the part of its evidence that all detectors share.

## Test

`tests/engine/test_moving_source_in_rain.py`
