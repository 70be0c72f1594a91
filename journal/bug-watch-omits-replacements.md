# `watch` left replacements out of its output

- **Found by:** an independent check of the clients, from the code.
- **Symptom:** After a `resume`, a program that read `watch --json` never got an alarm that replaced a lost decision.
- **Cause:** `replacement` events went to stderr as text, like outages.
- **Fix:** They go to stdout, with `is_replacement` in JSON.
- **Cost:** After a `resume`, the output can have a sequence twice.
- **Test:** `tests/desk/test_commands.py`, `test_watch_prints_an_alarm_that_replaces_a_lost_decision`.
