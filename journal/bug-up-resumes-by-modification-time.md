# `up` skipped counts after a backup or a copy

**Found by** a second independent check of the operator's tools.

**How it showed.** After `VACUUM INTO` in a node's directory, or `cp -r`, `up` resumed about 190 s late and
missed a 20 cps source.

**Cause.** The resume time was the newest modification time of any file in the nodes' directories.

**Fix.** It is the time of the last entry in the nodes' logs. `console` uses the same function. Nothing else was tried.

**Cost.** `up` opens each database once more before it starts.

**Test.** `test_resume_time_follows_the_last_write` in `tests/runtime/test_preparation.py`. It used to set a
modification time, and now writes a log.
