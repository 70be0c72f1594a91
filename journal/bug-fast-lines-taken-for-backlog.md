# Lines that arrive too fast were sent as a backlog of seconds

- **Found by:** an independent check of the clients.
- **Symptom:** A counter with 2 lines a second had 57 half-second counts archived at its start, and about 20 more within a later silence.
- **Cause:** `BurstAssembler` released a burst as soon as it filled the silence, dated 1 s apart, so the converter never saw its rate.
- **Fix:** A burst waits for its end. One that overruns the silence by over 12% is no backlog, and is dropped.
- **Cost:** A backlog is sent 0.6 s later.
- **Test:** `test_fast_lines_after_a_start_or_silence_are_no_backlog` in `tests/runtime/test_status_lines.py`.
