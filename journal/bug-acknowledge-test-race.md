# A console test failed in about 1 run of 10

Found in a run of the console's tests.

## How it showed

`test_an_acknowledged_alarm_sounds_when_it_loses_its_signal` clicked Acknowledge, and the sound went on.

## Cause

The test clicked within a second of the loss. The console then rightly sends the revision of a second earlier: all 10 traced
failures sent sequence 2, where the desk had 3. The first guess, a click on a locked button, was wrong.

## Fix

`Screen.acknowledge` waits for one reaction time first. Its assertion is unchanged, and 120 of 120 runs passed.
