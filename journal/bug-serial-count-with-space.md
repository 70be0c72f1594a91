# A serial `CPS: 1 523` was read as 1

- **Found by:** an independent check of the clients, as a suspicion from the code.
- **Symptom:** A counter that groups digits with a space archived only its thousands, so a strong source read as a low count.
- **Cause:** The value after `CPS:` ended at the first space. Only lines without `:` or `=` were checked for a second number.
- **Fix:** Three further digits with no unit of their own make the line invalid, like `1,523`. The second is missing, and the cause is logged.
- **Test:** `tests/runtime/test_stream_formats.py`, `test_a_count_with_a_space_between_its_groups_is_not_read_as_its_thousands`.
