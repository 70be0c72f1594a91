# Known sources began and ended by a desk's clock

Found by independent checks of recovery and of the clients.

## How it showed

Three finds. A known source that was revoked at a desk 10 minutes ahead went on quieting and closing alarms.
One registered at a desk that was behind quieted an open alarm. After `up` resumed, so did one from before the
stop.

## Cause

A record's `created_at` was compared with the times of decisions, through a site clock that `up` anchors anew
at each start.

## Fix

Each version and revocation stores the newest decision of each region that its desk held. An alarm at or below
that was open before, and one that goes on above it has outlasted the ending. The dates still count for
regions that the desk had not fetched, and for stored records. Cost: a few bytes for each region in those
records. An edit at a desk that is cut off makes the visits that it missed sound.

## What failed or was rejected

Ending a registration at the arrival of its revocation would give the two desks different answers. Taking the
sequences of a desk that is refilling an empty disk would reopen every past visit, so those regions are left
out.

The first fix dated such an ending at the present. The incident then changed at every refresh, and the supervisor
never yielded: the finder's script hung the other desk. The ending now has the record's own date.

## Test

`tests/desk/test_known_source_order.py`: the first two tests.
