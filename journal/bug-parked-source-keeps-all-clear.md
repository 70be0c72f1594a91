# The all-clear of a moving source held after it parked and stepped up

Found by a second independent check of the clients.

## How it showed

A source that was recorded as innocent while it moved parked, and went from 40 to 68 cps. Nothing sounded.

## Cause

The revision's `is_moving` chose the tests for good, and a moving source has to double.

## Fix

A sighting keeps its first estimate at rest, and the tests of a standing source apply from there. A rest by
itself still sounds only when the source moves on, since no decision marks its 60th second.

## Test

`test_a_parked_source_that_steps_up_sounds_again`.
