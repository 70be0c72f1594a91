# One bad page lost every later operator record

Found by the independent check of the clients.

## How it showed

After one 1 kB page of `records` was zeroed, 49 of 58 intact records were gone. A threat was forgotten, and a
revoked login worked again. A bad schema page salvaged nothing.

## Cause

Salvage was one SQL scan, which needs the schema and ends at the first bad page.

## Fix

Salvage reads the leaf pages of the file and of its write-ahead log directly, with their overflow pages, and
keeps each row that passes its checksum. A record on the bad page itself still needs the other desk.

## What failed or was rejected

Going on by rowid, as the finder suggested, still loses everything below a bad interior, root or schema page.

## Test

`tests/desk/test_salvage.py` damages each page of a file in turn.
