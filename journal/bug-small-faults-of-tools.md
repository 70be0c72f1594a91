# Seven small faults of the tools and the desk

Each had a cause of one line.

| Found by | How it showed | Cause and fix | Test |
|---|---|---|---|
| A review (RV4) | During a drill, a real incident's package said EXERCISE, and afterwards the drill's did not. | It asked whether the desk is in a drill now. It uses the reports' rule, which is about the incident. | `test_a_package_is_an_exercise_if_its_incident_was_one` |
| A review (RV7) | `watch` exited when a desk restarted behind a proxy. | It retried 503, but not 502 or 504. | `tests/desk/test_connection_errors.py` |
| A public report (PR6) | A key with a passphrase gave "PEM lib". | An empty passphrase was tried. The passphrase's callback now names the cause, for the server's key too. | The same |
| A test of the tools (TO4) | `WebhookFailing` paged for good after the webhook was removed. | Stored notifications counted as pending without a receiver. | `test_nothing_is_pending_once_the_webhook_is_removed` |
| A test of the files (FI9) | A configuration in Windows-1252 put U+FFFD into every alarm's instruction. | Undecodable bytes were replaced silently. Such a value is refused, and a comment is still accepted. | `test_text_in_another_encoding_is_refused_but_a_comment_is_not` |
| A test of the files (FI11) | One feeder, typed with different spaces, counted as three failure domains. | Only the case was folded. | A case of the refused hosts files in `tests/planning/test_plan_command.py` |
| A test of the files (FI12) | `status --data` did not find a `console` on another port. | `cluster.json` kept the run's URL. | `test_console_of_a_finished_run_is_an_exercise` |
