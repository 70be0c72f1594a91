# A status line discarded the count after it

- **Found by:** an independent check of the clients.
- **Symptom:** A serial counter lost each count that followed a status line. One such line every 5 s silenced
  the detector.
- **Cause:** `BurstAssembler` released an on-time `NO_READING` at once, so it took the second of the count.
- **Fix:** A single `NO_READING` waits until the burst deadline, which delays it by 0.6 s. Holding every
  trailing one would never release a continuous stream of invalid lines.
- **Test:** `tests/runtime/test_status_lines.py`.
- **Changed test:** `test_a_status_line_does_not_displace_a_count` asserted the immediate release. It now asserts
  the same reading and time, released at the deadline.
