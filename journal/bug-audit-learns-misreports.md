# `audit` rejected an intact alarm after a counter's fault

Found by the independent check of clients.

## How it showed

The recomputed source lay 76 m away, on a counter that had sent zeros for 5 minutes before the onset.

## Cause

`audit` learned the backgrounds from raw readings.

## Fix

It cleans them as a calibration does.

## Test

`test_audit_does_not_learn_a_background_from_misreported_readings`.
