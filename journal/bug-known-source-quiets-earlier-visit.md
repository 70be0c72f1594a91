# A known source quieted a visit from before its hours

Found by the independent check of the clients.

## How it showed

A source came and left during an outage, before the registered hours. Its late alarm was explained and closed
without a sound.

## Cause

A visit began with the decision that opened it.

## Fix

It begins with that decision, with the end of its first evidence, or 90 s after its onset, whichever is
earliest.

## What failed or was rejected

The onset itself is an estimate, so a source that starts exactly with its hours would often sound.

## Test

`tests/desk/test_known_source_order.py`: `test_a_late_alarm_of_an_earlier_visit_sounds`.
