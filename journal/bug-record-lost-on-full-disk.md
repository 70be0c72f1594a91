# A restart on a full disk lost a record that was answered 202

**Found by** the project's review of a full disk.

**How it showed.** A handover that was signed while SQLite could not write got 202, and was gone after a restart.

**Cause.** Failed writes waited in memory only, and the answer did not depend on them.

**Fix.** A desk allocates `desk.sqlite-reserve`, 1 MB of zeros, at its start. Records that the database refuses are
written into it in place and synced, and the next start reads them. If that fails too, and no peer has the record, the
answer is 503: the action is in force but not confirmed.

| Option | Verdict |
|---|---|
| Refuse the action | An alarm could not be acknowledged on a full disk |
| Delete a ballast file to make room | Not built: whatever filled the disk takes that room, and so do the queued decisions |
| A preallocated file, for records only | Chosen. On a copy-on-write file system it may fail, and the answer is then 503. |

**Not fixed.** A record that was answered 202 is lost with its desk's disk. 202 means that no other desk could be
reached, so there is one copy. Waiting for a second would block every action while the other desk is down. The regions'
logs are no substitute: a 4,000-character note takes 20 s of a link, and a cut-off desk reaches no region either.

**Cost.** 1 MB of disk. On a hung disk the first action can take 10 s, not 5.

**Tests.** `tests/desk/test_record_durability.py`; the lost disk is the expected failure in `test_open_records.py`.
