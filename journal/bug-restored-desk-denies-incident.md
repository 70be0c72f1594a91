# A desk on a new disk denied an open threat

- **Found by:** an independent check of the clients.
- **Symptom:** During its first fetch, `/api/incidents` answered 200 with an empty list, and the threat's id 404. Its regions were up.
- **Cause:** Only `published.bin` told the desk that it lacked decisions, and the new disk had none.
- **Fix:** Lists wait for the start as statuses do. An absence is answered with 503 until each region has been current once, or has not answered for 10 s.
- **Rejected:** 503 whenever a region is `catching_up`, which it is briefly at each decision.
- **Cost:** With a region down, lists take up to 10 s after a start. An empty list waits up to 10 s more for a running fetch.
- **Test:** The last two in `tests/desk/test_returning_desk.py`.
