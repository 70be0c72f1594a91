# An acknowledged alarm lost its signal without a sound

**Found by** an independent check of the console, in Chromium.

**How it showed.** After an acknowledgement the source was removed. The guide promised a sound, and the API page none.
Under a Threat's headline the banner omitted the loss.

**Cause.** The state table had separate rows for a response before and after the loss only for threats.

**Fix.** An acknowledgement has those two rows too. The loss sounds, escalates and is sent as a new alarm, until a
response has seen it. Both pages say so.

**Wrong guess.** That an acknowledgement in the gap between two regions' reports would cover the later, real loss. A
further condition was written for that and removed: the second region's report already sounds as a return.

**Cost.** One more acknowledgement for each such source. An open, lost incident that was acknowledged only while present
sounds once after the upgrade. At a border it can sound until the next region's decision arrives.

**Tests.** `tests/desk/console/test_queue.py`; the oracle of `tests/desk/test_two_desks.py` now requires that sound.
