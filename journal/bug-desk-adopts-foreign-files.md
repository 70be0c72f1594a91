# A desk adopted the files that another site had left

**Found by** a review, as a suspicion about `published.bin`. The other two files were found by looking for the same mistake.

**How it showed.** A desk refuses another site's `desk.sqlite`, and the operator deletes only that file. The desk then took the other
site's sequences as published. It also imported that site's operator records, logins and known sources among them, from
`desk.sqlite-reserve` and `desk.sqlite.corrupt-N`. A flipped bit in `published.bin` gave a sequence that never existed.

**Cause.** Only the database stated its identity.

| File | Fix |
|---|---|
| `published.bin` | Each row has a checksum over identity, region and position. One for the whole file would let a torn write void every row. |
| The reserve | Its first row is the identity. Another site's is refused, not cleared: it is the only copy of those records. |
| A set-aside file | It is skipped if its format row names another site. If that row is unreadable, it is salvaged as before. |

The other desk's `published.bin` is accepted, as its database is: its positions are of the same logs. Nodes have no such file.

**Cost.** 12 B a region, not 8. A `published.bin` without checksums, which no release wrote, is ignored.

**Tests.** `tests/desk/test_foreign_files.py`.
