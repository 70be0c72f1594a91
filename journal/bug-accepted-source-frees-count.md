# A known source quieted a second source after the first was accepted

- **Found by:** an independent check of the core, in a load run.
- **Symptom:** A registration with a `source_count` of 1 explained an incident. After that was accepted as background, a new
  source 140 m away was `explained` too.
- **Cause:** The count took the end of an incident for the departure of its source.
- **Fix:** A source that is accepted after the registration's first version counts without end. Under a recurring registration
  it does so only if that was made for it, or paving that is accepted in a lane would make every truck sound.
- **Rejected:** Counting only a source that was still explained at its acceptance: one earlier violation would free its count.
- **What failed:** The first version went on counting after a revocation, as an independent check showed.
- **Cost:** No region reports that an accepted source has left, so it counts until its acceptance is revoked.
  An incident that this bug had quieted sounds after the upgrade.
- **Test:** `tests/desk/test_accepted_known_sources.py`.
