# A restored backup loses its "incomplete" mark

**Found by** the independent check of the core, from the code.

**Symptom.** If the first start on a restored backup fails or is killed at the wrong moment, the next start takes the file
for an intact disk: an undetected rollback.

**Cause.** The only sign of a `VACUUM INTO` copy is its journal mode, which opening changed before the mark was stored.

**Fix.** `SqliteFile` sets `user_version` before it changes the mode. The node clears it in the transaction that marks its logs.

**Cost.** One write at a restore.

**Test.** `test_a_restored_backup_stays_incomplete_if_its_first_start_fails` in `tests/storage/test_database.py`.
