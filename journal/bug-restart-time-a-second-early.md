# After a restart of all nodes with wrong clocks, readings could be dated a second off

**Found by** `test_a_wrong_time_ends_after_the_clocks_are_corrected[restart--3000]`, once tags had changed the timing of its frames.

**Symptom.** The nodes restarted up to 1.25 s behind the detectors' time. A later step of 3,000 s was then logged as 2,999 s.
Detectors with right clocks kept a correction of 1 s, and were listed as bad.

**Cause.** A solicitation had the detector's time rounded to a second, as of when it entered the queue. And a clock that returned
to within 2 s got the rounded error as its correction, not 0.

**Fix.** The time is that of the transmission, to 1/16 s, and the replica adds the transit. Over 12 phases the error is now
-0.47 to 0.01 s; before the tags it was -0.96 to 0.28 s. A clock within 2 s gets no new correction.

**Tests.** That test, and `test_a_clock_that_returns_to_within_2_s_is_used_without_a_correction`.
