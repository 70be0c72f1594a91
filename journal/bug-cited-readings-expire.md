# Retention deleted readings that a neighbor's alarm cites

Found by the independent check of the core, the independent check of the operator's tools and the design
review.

## How it showed

A region or one node was down while its neighbor alarmed. After `retention_days`, `audit` reported the cited
readings missing. A second check of the core kept a node down with one damaged byte of a pin.

## Cause

A citation reached each replica once, in a halo message. Pins had no other source.

## Fix

Each replica follows every citing log with a cursor, and expires nothing beyond the time through which it has
read them. A damaged pin is restored from those logs. Halo messages have a size limit. Cost: nothing expires
while a neighbor is down or of an earlier release.

## Test

`tests/region/test_pins.py`.
