# A desk learns the past before the present

**Found by** an independent test of the system's limits.

**Symptom.** After the desks had lost their radio for 4 or 30 minutes, a new threat reached them 4 to 10 minutes late, although its region had alarmed in time.

**Cause.** The desk fetched and delivered decisions oldest first. Replicas sent them only in idle air time, and once for each desk.

**Fix.** The desk fetches the newest decision first, and shows it as a preview while the ordered log follows. Followers give the backlog a share of their radio, and both desks
share each reply. [The design](desk-backlog.md) has the options and the failed attempts. No message has changed.

**Cost.** During a preview, the region's decisions and its incidents' histories answer 503. A backlog takes at least 20% of each follower's air time, on saturated radios, from the halo and
the mesh. An incident's `opened` notification can have another key at each desk, if they first see it in different decisions.

**Tests.** `tests/desk/test_backlog.py` and `tests/desk/test_previews.py`.
