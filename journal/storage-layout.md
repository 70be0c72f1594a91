# Storage layout

## Problem

Each replica syncs one entry of about 65 B a second, and a packed node hosts up to 200 replicas. The
floor is one 4 kB block per fsync. The archive is 260 million readings per replica, and has to answer
by time although entries hold late readings and can only be decoded in sequence.

## Options

Per entry, on ext4 in a loaded VM (`python -m experiments.storage_layouts`, one run of 512 entries per
region; CPU times moved by a factor of two with the load, byte counts did not):

| Layout | Page | 1 region: CPU, bytes to disk | 50 regions, 10 per commit |
|---|---|---|---|
| A row per entry, keyed by (region, index) | 4096 | 250 us, 9,432 B | 36 us, 7,413 B |
| The same | 1024 | 178 us, 6,064 B | 32 us, 4,208 B |
| One journal row per commit | 4096 | 253 us, 8,680 B | 25 us, 1,461 B |
| The same (chosen) | 1024 | 192 us, 5,584 B | 18 us, 1,311 B |

By itself, the journal writes 5 times fewer bytes with group commit, because keyed rows dirty a page
per region; for one region it gains nothing. By themselves, 1 kB pages save a third for one region: a
WAL frame is a page plus 24 B, so a 4 kB page always straddles two file system blocks. The journal's
figures include checkpoints and segments, and the keyed layout's do not.

The usual commit is one SQL statement without BEGIN and COMMIT. Each statement releases the GIL, and
the writer thread then competes with a busy event loop to get it back.

The archive keeps the replicated bytes as they are, 256 entries to a segment. Transcoding to a format
per detector was not built: at 5.45 bits a reading on disk against 4.5 of entropy it could save 17% at
most, and would cost a second encoding of every reading.

## Queries

An hour of one region (360,000 readings) took 1,846 ms, of which `sorted(set(...))` was most. A stable
sort by slot, then a full sort of the nearly sorted list and `groupby`, took 532 ms. A minute costs the
decoding of one or two segments, about 35 ms. Opening a 30-day file and listing its gaps takes 9 ms,
because only the index is read. There is no integrity check at start, which would read 177 MB per
region; a slow scrub finds damaged rows instead.

## What fuzzing found

Of 4,000 random overwrites and truncations of a small file, none returned wrong data. One changed the
schema text so that `SELECT *` had two columns and raised an untyped error; statements now name their
columns. One set SQLite's write-version byte, which makes the file read-only. That cannot be told from
a read-only mount, so the node reports a storage failure and does not set the file aside.

## Not done

Salvaging intact segments from a corrupt file would shorten a two-week repair, but needs twice the
disk space at a moment when the disk is suspect. The file stays on disk for an operator.

## What counts as corruption

`SQLITE_ERROR` was taken for a damaged schema. On SQLite 3.30.1, which lacks `sqlite_schema`, release 0.1.0
therefore set every database aside. Dropping that code from the list would leave a file with a damaged column
name failing for ever, so it now triggers `PRAGMA integrity_check` and a comparison of the columns. With 3.30.1
preloaded, the storage and desk tests pass, except four that need `sqlite3_serialize` and the random damage test:
that version reports one of the damaged files as a full disk, so the node would retry it rather than set it aside.
