# The console discarded what an operator had entered

**Found by** an independent test of the console (UI4, UI18), and an earlier one (KS47).

**How it showed.** Sign out dropped a typed finding without a question, and Handover did not list it. The site's first login hid a half-typed note, and signing in with that login deleted it.
Of three files that were attached together, an empty one stopped the third, which was not named. A note that was sent again after two minutes was stored twice.

**Cause.** A draft counted as unsent only if it had a field `text` or `name`. Any change of token deleted all drafts. The loop over files ended at the first exception. A retry's key expired while its text was still in the form.

**The same loss elsewhere.** A call sign, a known source without a name, a closed tab, a replaced token, a sign-out in another tab, a finding that was edited during its save, and one of two findings at a merge.

**Fix.** Any typed field makes a draft unsent. `unsent.js` lists drafts and unconfirmed files once, for Handover, Sign out and the browser's question before a tab closes.
Only a confirmed Sign out deletes drafts; otherwise they stay hidden under their author's name. A login that replaces the shared token is asked whether it keeps that name's text.
Each file is sent by itself, and one that fails stays under Files. The key of a text or file lasts as long as it is unsent.

**Rejected.** Drafts in `localStorage` would outlast a closed tab, but two tabs would overwrite each other, and text would stay on a shared machine's disk. A question before the console starts would delay an alarm, so it is asked beside the running console.

**Cost.** The browser also asks before a reload by hand, which loses no text.

**Test.** `tests/desk/console/test_unsent_input.py`.
