# The URL of "Other desk" signed in after a sign-out

- **Found by:** an independent check of the clients.
- **Symptom:** The browser's history, and a tab opened while that desk was down, gave the previous operator's console.
- **Cause:** The link had her token in its fragment.
- **Fix:** The new tab asks its opener for the token, which answers only that tab at the peer's origin.
- **Cost:** A tab whose opener has since been reloaded or closed asks for the token, after up to 5 s. URLs that are already in a
  history stay valid until their token is revoked.
- **Test:** `tests/desk/console/test_sessions.py`, `test_the_link_to_the_other_desk_does_not_sign_in_after_a_sign_out`.
