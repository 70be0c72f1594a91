# Health reports a link above its rate

**Found by** the independent check of the core.

**Symptom.** `busiest_link_bytes_per_s` was 223 on links of 200 B/s.

**Cause.** A frame counted in full when it started, so a window of 10 s could hold 2,255 B. The link itself kept to its rate.

**Fix.** The bytes that are still to be transmitted count in the next window.

**Test.** `test_a_saturated_link_is_reported_at_its_rate` in `tests/protocol/link/test_radio.py`.
