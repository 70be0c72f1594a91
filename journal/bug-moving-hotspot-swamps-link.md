# A strong moving source swamped the link, and its incident froze

Found by the independent tester of the core.

## How it showed

The listed position was up to 446 m behind a source of 100,000 cps.

## Cause

Changing counts exceed 200 B/s. Readings then went oldest first, while the engine scored the current second.

## Fix

An overloaded link completes the seconds that it has started, and then takes the newest whole one. The
finder's script now has at most 53 m. Skipped seconds follow as backfill.

## Test

`tests/region/test_moving_hotspot.py`.
