# The rerun of an interrupted replacement revoked the key that the detectors used

- **Found by:** an independent check of [the region key's rotation](bug-region-key-not-revoked.md), which caused it.
- **Symptom:** After `--replace node-1 --detector-keys required` was interrupted and run again, no reading entered the log from the nodes' restart until
  the detectors'. A source of 20 cps had no alarm in 90 s.
- **Cause:** The rerun revoked all but the newest key, which the first run had made and no process had.
- **Fix:** No key is revoked while an interrupted revision has a detector's restart pending. `plan` then names that step again.
- **Test:** `test_the_rerun_of_an_interrupted_replacement_keeps_the_key_in_use` in `tests/planning/test_revision_command.py`.
