# On a busy computer, Sign out did not reach the other desk's tab

- **Found by:** the developer of the desk, in one run of the console's tests on overloaded cores.
- **Symptom:** The other desk's tab stayed signed in.
- **Cause:** Probably the window that relays a sign-out was closed after 3 s, before it had loaded. That was read in the code, not traced.
- **Fix:** It gets 15 s. A browser cannot tell a slow page of another origin from an error page, so some timeout remains.
- **Cost:** While the other desk is down, the sign-in form appears 12 s later. The token is forgotten at once.
- **Test:** `tests/desk/console/test_shift.py`, `test_signing_out_waits_for_a_slow_window`.
