# A click as the queue reordered opened another incident

**Found by** an independent check of the console, in Chromium.

**How it showed.** Details opened the incident that had just moved under the pointer. Also, "Team 12 is on site", typed
during the save of "Team 1", became "2 is on site".

**Cause.** Only buttons that write a record were guarded (console-clicks.md). A saved text was removed from the draft as
a prefix of any kind.

**Fix.** The links to an incident in cards, tables and the banner are guarded too. A prefix is removed only at a word
boundary.

**Cost.** Such a link ignores clicks for 1 s after it appears or moves.

**Tests.** `tests/desk/console/test_queue.py`; `test_text_typed_during_a_save_stays` in `test_shift.py`.
