# A running total that rested at the start was sent as counts

- **Found by:** an independent check of the clients, as a suspicion.
- **Symptom:** After 20 equal lines, the first values of the rising total were sent as counts. So were counts times 60 after a saturated start,
  and a total after 128 invalid lines.
- **Cause:** A constant is sent because it may be a saturated counter, and that also settled the format.
- **Fix:** Such a format is only assumed. The lines are held again once the value changes.
- **Limit:** The constant itself is still sent: the same lines are those of a saturated counter.
- **Cost:** A counter that starts saturated has its next counts delayed, as at any start.
- **Test:** `test_a_total_that_rests_at_the_start_is_converted_once_it_rises` in `tests/runtime/test_stream_conversion.py`.
