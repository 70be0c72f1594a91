# `watch` never found a desk on a new port

**Found by** the independent check of the clients.

**How it showed.** After a restart with `--port 0` it missed all later alarms.

**Cause.** It read the contact file once.

**Fix.** It reads it before each retry. It also retries a refused login once it has been connected, and
reports unwatched regions.

**Cost.** A revoked login is reported and retried, and no longer ends `watch`.

**Tests.** `tests/desk/test_current_values.py`: `test_client_follows_a_desk_to_its_new_url`.
