# A damaged write version is retried for ever

**Found by** the random damage test of the storage layer.

**Symptom.** With byte 18 of the file above 2, SQLite opens it read-only, and the node logs `storage_failed` every 5 s for good.

**Cause.** The error is that of a read-only mount, which must not set the file aside. I had concluded that the two cannot be told apart.

**Fix.** On that error the byte is read, and an invalid value counts as corruption.

**Not fixed.** SQLite 3.30.1 reports one other kind of damage as a full disk. An integrity check at every such error would read
the whole file every 5 s while a disk is really full. That was not built, and no test shows it: it needs that version of SQLite.

**Test.** `test_a_file_with_a_damaged_write_version_is_set_aside` in `tests/storage/test_database.py`.
