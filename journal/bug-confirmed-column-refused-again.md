# A confirmed mast or efficiency column was refused again

- **Found by:** an independent check of the validation of site files, which caused it.
- **Symptom:** `up --column mast=NAME` could not start, and the `replay` command that `export` prints was refused.
- **Cause:** Both write a site file, which was read again without the confirmation.
- **Fix:** Both pass `--column` for it.
- **Test:** `test_the_export_of_a_confirmed_mast_can_be_replayed` in `tests/runtime/test_export.py`.
  `test_up_passes_a_confirmed_column_on_to_its_detectors` in `tests/planning/test_import_commands.py`.
