# A RadiaCode that was polled at its own update gave half seconds

**Found by** an independent test of the clients (TL4), with a mock whose update interval of 0.5 s is inferred from a recorded stream.

**How it showed.** At 30 cps, 15 and 45 were archived in up to 14 of 41 seconds.

**Cause.** Two polls 1 s apart span one or three updates when the USB latency decides on which side of an update each falls.

**Fix.** The driver probes until the spectrum's duration steps, and polls 0.2 to 0.25 s after that. It does so again every 900 polls, since the clocks drift.

**Rejected.** Discarding a poll whose duration has not risen by 1 s: the duration is in whole seconds, so it misses the update at the half second.
Reading twice and discarding a difference: a device that updates continuously would then never give a reading.

**Cost.** Two or three seconds in 900 have no reading. It was not tried on a real device.

**Test.** `test_a_radiacode_gives_whole_seconds_at_any_phase_of_its_updates`.
