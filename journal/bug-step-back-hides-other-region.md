# After a step back, another region's rise or visit stayed quiet

- **Found by:** the work on [the fix for one region](bug-rise-compared-with-site-time.md). Shown with scripted decisions.
- **Symptom:** A rise was answered while the clocks were ahead, and the next one, which only another region reported, did not sound.
  A known source's count missed a visit that ended before the wrong date of a source in another region.
- **Cause:** Both were ordered by site time alone. The count also dropped a rise that preceded one of a lower-numbered region,
  even with correct clocks.
- **Fix:** An unseen rise sounds if it is earlier than the seen one in site time, but later in log time. The sightings hold both.
  The count takes distinct rises in any order. When a decision is known to be new, the sightings that it changes are marked as
  concurrent with each listed one that is dated over 60 s later. It is new if the desk's clock agrees with its date, or if a quorum
  confirmed the log without it, on fresh evidence, in the last 30 s. The second test needs no clock.
- **Rejected:** Starting every visit no later than its receipt: a desk with a slow clock would join visits that were apart.
- **Cost:** A sighting has an optional field. Between regions with different corrections, an old rise that arrives after
  the response can sound once. One rise that two regions date over 10 s apart counts twice, as it did in one order before.
  A desk that gets the visit over 30 s late does not count it, though its peer may.
- **What failed:** 0.4.0 had only the first test, and moved the start of the sighting that was ahead. While the desk's own clock was as far ahead,
  the visit had the same decisions and receipts as a true earlier one that is delivered late, and stayed quiet.
- **Also rejected, without an implementation:** Sounding for every late visit, which would reopen a lane's history whenever a desk refills.
  Logging a decision at each step, which tells the desk only after the clocks are corrected. Moving the start under the second test too:
  one region with a slow clock would then backdate every source of the site.
- **Test:** `tests/desk/test_corrected_rises.py`, and `test_a_decision_is_new_only_after_a_recent_confirmation_with_fresh_evidence` in `test_link.py`.
