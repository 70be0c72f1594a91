# Three sources stayed quiet under a `source_count` of 2

Found by an independent check of the clients. The release has it too.

## How it showed

Two known sources of 40 cps stood apart. A third arrived 10 m from one, whose estimate rose to 77 cps, with no sound.

## Cause

Incidents and further rises were each compared with the count, but never added.

## Fix

`_test_count` counts both, over all incidents in the area. A rise that shares its onset with another rise or incident counts once.
An independent check showed that a visitor who parked twice then counted twice, so a rise ends when the strength falls back.

## Test

`test_rises_and_incidents_count_together` in `tests/desk/test_further_sources.py`.
