# A restart with clocks behind hides the downtime

**Found by** the simulation, while failing seeds were traced. The time page had listed the misdated readings as a limit.

**Symptom.** All nodes are down for 112 s, a source arrives, and two restart with clocks 834 s behind. The desk shows `clear`
for 19 s with an evidence age of 2 s. Readings are dated early for good, and running detectors discard 112 counts each.

**Cause.** Log time restarted at the log's last second, so no gap was logged and the engine saw none.

**Fix.** A detector's SOLICIT to a replica carries the log time that it has kept, and a leader that starts a time takes the median
of those if it is ahead. Without one it takes a desk's clock, but only if the log or one node also contradicts the nodes' median:
otherwise one wrong desk would move every region at each power loss. Site time still follows the nodes' clocks after the usual
delay, by a correction, which is reversed when they are set.

My first version needed a lead of 10 s in every case, and still misdated the readings after a short outage. Clocks behind the log
are certainly wrong, so any lead counts there.

If the detectors restart too and all node clocks resume after the log's end, see bug-plausible-clocks-hide-downtime.md.

**Cost.** 6 B in each SOLICIT to a replica. After a power loss, the first entry waits up to 8 s if no detector or no desk answers.

**Tests.** `test_a_restart_with_clocks_behind_does_not_hide_the_downtime` and `test_a_desk_clock_alone_*` in
`tests/region/test_region_time.py`. `test_a_wrong_time_ends_*` no longer excuses misdated readings.
