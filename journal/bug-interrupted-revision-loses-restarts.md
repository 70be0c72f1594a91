# An interrupted revision lost its list of restarts

**Found by** a second independent check of the operator's tools.

**How it showed.** After Ctrl-C during the calibration, the rerun exited 0 and listed no restart, although no
process had the new district.

**Cause.** The list was the plan files that this run had changed, and it was printed last.

**Fix.** The list is stored in `pending.restarts` before the first write, merged into the next run's, and
removed once it is printed.

**What failed.** Calibrating first, as the check proposed, was not taken: an interruption among the plan files
would still lose a part of the list.

**Cost.** One more synchronous write in a revision.

**Test.** `test_the_rerun_of_an_interrupted_revision_lists_its_restarts` in `tests/planning/test_revision_command.py`.
