# A patrol's phone lost, repeated and misdated reports

**Found by** an independent test of the console (UI16, UI17, UI21, UI23).

**How it showed.** Reports that were made offline were never resent, and a reload lost them. A second tap on On scene, an edited note or a photo that was chosen again made duplicates.
On scene gave a position of 20 minutes earlier as current, and had the time of its arrival. A photo waited up to 15 minutes for a paused desk.

**Cause.** Reports lived in memory, and each tap made a new key. A note stayed in its field until it was confirmed. The position's age was counted from its delivery, and only shown. An upload had one long timeout.

**Fix.** A report goes to IndexedDB, with its file, before it is sent. Two queues, of texts and of files, send in order whenever a desk answers. The next link of the same incident offers what an ended one left.
A note leaves its field for the queue, a file's key is its digest, and a second On scene asks. The request has `delay_s`, from which the desk derives `reported_at`; the phone's clock may be wrong, but its differences are not.
An upload also goes to the desk to which the polls have moved, and the first answer wins.

**Rejected.** Aborting the upload when a poll fails would restart a large file for ever on a weak link. A service worker could send with the tab closed, but only in some browsers, and it would cache a page that upgrades must replace.

**Cost.** Records have the optional field `reported_at`. Nothing is sent while the page is closed, and it cannot be opened offline.

**Test.** `tests/desk/console/test_patrol_reports.py`.
