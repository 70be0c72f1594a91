# A new tab restored a previous name, and a draft was overwritten

- **Found by:** an independent check of the clients.
- **Symptom:** With the shared token, "Other desk" in the other desk's tab recorded actions under an earlier name. Text that was
  typed before entering a name replaced that name's unsent text.
- **Cause:** `window.open` copies an old sessionStorage, which was kept for an equal token. Adopted drafts replaced those with
  their key.
- **Fix:** The tab discards the copy and takes its opener's name. Adopted text is appended.
- **What failed:** The first version kept sent text as a draft, as an independent check showed.
- **Cost:** None.
- **Test:** The last two tests of `tests/desk/console/test_sessions.py`.
