# A backfill of over 30 minutes alarmed again on sources that had left

- **Found by:** an independent check of the core, on a live cluster.
- **Symptom:** One detector was cut off for 2,500 s, while six sources 90 to 260 m from it alarmed and left. Its return gave four `past_source` alarms
  for the same seconds. Two reopened closed incidents, and two had new ids.
- **Cause:** An ended track is kept for 1,800 s, but a detector keeps 7,200 readings. One late reading restores its whole page from the archive, and
  the test of that page found each source again, with no track to explain it.
- **Fix:** The store notes which readings it has restored. Once an incident of that time has lost its track, a peak counts as known if, in each of its seconds,
  the other readings hold under a tenth of the information about it. That takes one more copy of each restored page in memory, and nothing in a checkpoint.
- **Result:** The live case gives 6 incidents for 6 sources, and no alarm after the reconnection.
- **Rejected:** Keeping ended tracks for 7,200 s would put four times as many in each snapshot.
- **Still open:** A detector that is among a source's nearest still repeats its alarm, which errs toward sounding. So can a node that loaded the late pages from a checkpoint.
- **Seen in the test, with and without the fix:** 7 cps for 60 s at six cut-off detectors was located 45 m off on one of three seeds. On another it had no alarm,
  unless a second source, which arrived 20 s later and 226 m away, was left out. A backfill of 450 s gives the same. The cause was not traced.
- **Tests:** `tests/engine/test_old_backfill.py`, with expected failures for what is open.

[Reruns](late-reruns.md) have since replaced this fix, and its test cases pass.
