# A region whose counters all sent 0 was not unwatched

Found by the independent check of clients.

## How it showed

With a failed gateway that sent zeros, the region was blind for the 240 s watched, with no sound or page. Separately,
`is_unwatched` ended for 18 s when nodes returned to a region that was still 70% silent.

## Cause

Silence was counted from raw readings, although the engine treats a misreported reading as a missing one. The timer
of that silence started anew when the nodes returned, and nothing held the outage until it ran out.

## Fix

Quarantined detectors count with the silent ones. Overloaded ones do not: their region is in alarm, and maintenance
must not be sent there. An outage lasts while half of the detectors are silent.

An independent check found that a failover, which makes the health report stale, ended that outage for 21 s. The state
is now unknown until the next report.

## Test

`test_region_whose_counters_misreport_is_unwatched` and `test_outage_lasts_if_the_nodes_return_to_silent_detectors`.
