# A revoked login finished its requests, and the shared token could sign as anyone

**Found by** an independent review of 0.5.0 (RV2, RV5). KS41, the traceback of a client that hangs up, was in the same function.

**How it showed.** An admin sent two requests' headers, was revoked, and sent the bodies 20 s later. She got a new admin token and closed an alarm. Separately, the holder of the shared
token read a login's `token_sha256` from `/api/records`, and computed a session of that login.

**Cause.** The token was checked only when the headers arrived. Sessions, and patrol links too, were signed with secrets that the shared token's holder has.

**Fix.** `Author.lock_log` checks the token again under the log's lock, which a revocation takes too. A body has 60 s. Sessions and links are signed with a key that the plan gives
to the desks alone. A plan without that key falls back on the desk's own link keys, so each desk then accepts only its own sessions and links.

**Options that lost.** Hiding `token_sha256` from the shared token does not work, because desks copy records with that token. A fourth secret in `credentials.json` would need an edit by hand
on both desks. The login's token, encrypted inside the session's, needs no new secret, but leaves patrol links open and turns a stolen session into a login.

**Cost.** The upgrade ends all sessions and patrol links, and needs `plan --revise`. An independent check found that nothing said so, and a desk with a peer now lists that as a fault.

**Tests.** The last four of `tests/desk/test_logins.py`, and `test_one_revision_gives_the_desks_a_signing_key`.
