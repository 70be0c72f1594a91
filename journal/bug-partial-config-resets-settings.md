# A revision reset what it did not state

**Found by** a second independent check of the operator's tools. It was a suspicion from reading the code.

**How it showed.** `plan --revise --config` with one key returned every other key to its default, without a word.
A `retention_days` of 365 became 30, so the nodes would delete eleven months of counts. A site file without its
`efficiency` or `yard` column reset those in the same way.

**Cause.** The file replaced the whole configuration, and an absent column gave its default.

**Fix.** The file's keys are laid over the plan's, and an absent column keeps its values. `plan` lists the changed
settings. `--reset-config` gives the earlier meaning, which is the only way to unset a key: TOML has no null.

**What failed.** Refusing a file that omits a changed key was dropped before a run: two checks' scripts
revise with one key, as operators will.

**Cost.** Deleting a key from the file no longer resets it.

**Tests.** `test_settings_that_a_revision_omits_are_kept` in `tests/planning/test_revision_command.py`, and
`test_omitted_columns_keep_their_values` in `tests/planning/test_detector_attributes.py`.
