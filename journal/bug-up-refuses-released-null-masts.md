# `up` refused a released data directory whose site has `NULL` masts

- **Found by:** an independent check of the operator's tools, as a suspicion.
- **Symptom:** With the files from which 2287582 had made the directory, `up` exited 2: "holds a cluster with another site".
- **Cause:** The manifest has a digest of the site as it was read, and markers of a missing value are now read as no mast.
- **Fix:** The digest of the masts as the file states them also matches. `up` then removes the markers from the stored plans, where they would keep the site blind.
- **Test:** The last in `tests/runtime/test_preparation.py`.
