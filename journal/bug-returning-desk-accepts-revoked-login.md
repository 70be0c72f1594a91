# A returning desk took an action of a revoked login

- **Found by:** an independent check of the clients.
- **Symptom:** A desk was restored from before a revocation, with its peer up. The revoked login's queued request registered a known source.
- **Cause:** The server answered before the first copy of the peer's records. A login that was created meanwhile got 401 in the same way.
- **Fix:** Any token but the two shared ones waits until each peer's records are read, or its request has failed.
- **Cost:** If the peer hangs, logins wait up to 10 s after a start or a pause. A desk that cannot reach its peer still accepts the login.
- **Test:** `test_a_login_that_was_revoked_meanwhile_is_refused_from_the_start` in `tests/desk/test_returning_desk.py`.
