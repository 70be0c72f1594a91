# `/readings` and `/counts` omitted committed counts

Found by a second independent check of the clients.

## How it showed

After a backfill, up to 180 committed counts were -1 in a 200 answer.

## Cause

A request joined a transfer that had begun before it, and results with holes were kept.

## Fix

A transfer or result is shared only if it hides no backfill.

## Test

`tests/desk/test_reading_cache.py`.
