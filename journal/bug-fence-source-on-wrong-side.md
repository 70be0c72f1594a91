# A source beside a fence had a small circle on the wrong side

Found by an independent test of the engine.

## How it showed

A source of 60 cps stood 30 m from a straight row of detectors. On 10 of 20 sites the estimate was its mirror image, 54 to 62 m off, with a radius of 7 to 8 m.

## Cause

The locator and the scene each integrate the posterior around one mode. A row has the same counts for either side.

## Fix

`Locator.enclose_mirror` reflects each estimate across its two nearest masts. If that image has 5% of the posterior, the radius grows to hold it. The center stays at the likelier mode.
The midpoint would be 30 m off on every site, and the counts cannot do better than half of the sites.

## What failed

A walker's estimate from 13 s grew from 7 to 27 m, so its move was not recognized, and it got a second incident. An image within a spacing is now left out of an estimate from under 32 s.

## Test

`tests/engine/test_ambiguous_positions.py`: `test_the_circle_of_a_source_beside_a_row_holds_both_sides`
