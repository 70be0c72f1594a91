# An acceptance after an all-clear sends no notice (open)

- **Found by:** an independent tester of the core, in a recorded run: 4 of 4 such acceptances.
- **Symptom:** `docs/api.md` promises a `disposition` notice when a region logs an acceptance. None follows if the incident already has an all-clear
  disposition. The receiver's last notice is an all-clear, but its state stays `active`.
- **Cause:** `_select_response` ranks CLEARED over ACCEPTED, as in 2287582, so the notice's summary does not change.
- **Fix and test:** None.
