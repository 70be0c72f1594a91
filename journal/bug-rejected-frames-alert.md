# The alert on rejected frames followed nodes, not rejections

**Problem.** `FramesRejected` took `delta()` of a gauge that summed the cumulative counts of the nodes that were up. Under `promtool test rules`,
a node that returned fired it with no rejection, and a restart hid 240.

| Option | Result |
|---|---|
| Export each node's own count as a counter | Not built. A follower's copy of a count is up to 60 s old, so a failover can lower 900 to 890. Prometheus takes that for a restart and counts 890 new rejections. |
| Add an id of the node's start to each count | Not built. It is exact, but costs a byte or more for each node in every health report. |
| The desk sums the increases (chosen) | A lower count is a restart only if the leader is the same. |

**Cost.** A health report has a count for each node: 13 more bits for three nodes without rejections. If a leader restarts, what it rejects before its
successor's first report is not counted. A failover can count up to 60 s of rejections twice.

**Test.** `test_the_alert_on_frames_follows_only_new_rejections` in `tests/desk/test_prometheus_rules.py`.
