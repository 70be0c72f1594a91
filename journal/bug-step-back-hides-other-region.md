# After a step back, another region's rise or visit stayed quiet

- **Found by:** the developer of [the fix for one region](bug-rise-compared-with-site-time.md). Shown with scripted decisions.
- **Symptom:** A rise was answered while the clocks were ahead, and the next one, which only another region reported, did not sound.
  A known source's count missed a visit that ended before the wrong date of a source in another region.
- **Cause:** Both were ordered by site time alone. The count also dropped a rise that preceded one of a lower-numbered region,
  even with correct clocks.
- **Fix:** An unseen rise sounds if it is earlier than the seen one in site time, but later in log time. The sightings hold both.
  The count takes distinct rises in any order. If the desk's clock agrees with an alarm's date, a listed source that is dated
  over 30 s ahead counts from that alarm on.
- **Rejected:** Starting every visit no later than its receipt: a desk with a slow clock would join visits that were apart.
- **Cost:** A sighting has an optional field. Between regions with different corrections, an old rise that arrives after
  the response can sound once. One rise that two regions date over 10 s apart counts twice, as it did in one order before.
  A desk that gets the visit over 30 s late does not count it, though its peer may.
- **Not fixed:** While the desk's own clock is as far ahead as the first source's date, the visit has the same decisions and
  receipts as a true earlier one that is delivered late. Only a decision of the first region at its correction could separate them.
- **Test:** `tests/desk/test_corrected_rises.py`. The case that is not fixed is expected to fail.
