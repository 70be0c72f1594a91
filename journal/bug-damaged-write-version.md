# A damaged write version is retried for ever

**Found by** the random damage test of the storage layer.

**Symptom.** With byte 18 of the file above 2, SQLite opens it read-only, and the node logs `storage_failed` every 5 s for good.

**Cause.** The error is that of a read-only mount, which must not set the file aside. I had concluded that the two cannot be told apart.

**Fix.** The byte is read before connecting, and an invalid value makes that error count as corruption.

**The first fix lost the lock.** It read the byte when the error came. Closing any descriptor of a file drops all of the process's POSIX
locks on it, so another process's reader then took itself for the last connection, and deleted the live WAL.

**Damage that passes for a full disk.** SQLite 3.30.1 reports one other kind of damage as `SQLITE_FULL`. An integrity check at every such
error would read the whole file every 5 s while a disk is really full, so it runs only if 64 MiB are free. Its test damages a file and
limits its page count, which gives that error in any version. It was not run on 3.30.1 itself.

**Tests.** `test_a_file_with_a_damaged_write_version_*`, `test_a_read_only_error_*` and `test_damage_that_is_reported_*` in
`tests/storage/test_database.py`.
