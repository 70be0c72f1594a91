# One click answered two confirmations

- **Found by:** an independent check of the clients, from the code.
- **Symptom:** The question after a registration's slow preview replaced an open one. Its buttons then also confirmed the first,
  which could be an all-clear.
- **Cause:** Both used one dialog, and awaited its `close` event.
- **Fix:** An action that needs a confirmation while one is open fails with a message.
- **Cost:** The operator repeats that action.
- **Test:** `tests/desk/console/test_responses.py`, `test_a_late_question_does_not_replace_an_open_one`.
