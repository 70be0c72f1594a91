# A webhook that was added during an alarm was not told of it

- **Found by:** an independent check of the clients, from the code.
- **Symptom:** After a restart with a new `webhook_url`, or wider `webhook_events`, the receiver got nothing about an escalated
  alarm until it changed, or for 12 h.
- **Cause:** Notices that went to no receiver, or to another, counted as announced.
- **Fix:** Each notice stores a digest of both settings. An open incident without an all-clear is announced again under new ones.
- **What failed:** The first version paged before it had read the peer's all-clear, as an independent check showed. It now waits for the peers.
- **Cost:** A new token in the URL repeats the open incidents once. Earlier releases stored no digest, so a URL that changes
  before an incident's first notice after the upgrade is taken for the same receiver.
- **Test:** `tests/desk/test_added_webhook.py`.
