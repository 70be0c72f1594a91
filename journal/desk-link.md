# Keeping a status confirmed

## Problem

A status expires 10 s after the desk sent the poll that a quorum confirmed. A confirmation takes about
2 s: it waits for the next entry and its commit, so that it costs no bytes on the replication link. At
10% loss in bursts of 1 s, the map must not flicker to undecided.

## Steps

Simulated cluster, 100 detectors, 10% loss, 3,600 s per run (`python benchmarks/desk_link.py`). Each row
adds to the one before. At 2% loss no version had a lapse.

| Design | Lapses an hour | Time unconfirmed | `confirm=true` timeouts |
|---|---|---|---|
| Poll every 2.8 s; retry every 0.6 s from age 5.2 s | 11 | 0.50% | 12 of 352 (6 s limit) |
| Repeat a lost report at once; poll every 1.2 s after a near lapse | 3 and 5 | 0.06% and 0.26% | 0 of 704 (8 s limit) |
| Followers confirm through the leader | 2 and 2 | 0.06% and 0.04% | 1 of 702 |

The first guess was that lapses came from stalled commits. Traces showed the log advancing in most of
them: the cause was a burst of 5 s or more on the one link between desk and leader, which no retry
policy can pass. Only a second path helps. It also keeps the status confirmed when that link is cut for
good, where the first design stayed undecided with a majority in reach.

A follower cannot confirm from the log stream alone, since it does not know how stale the stream is. It
asks the leader for its next index. Reaching that index is not enough either: a deposed leader's next
index may be far behind, so the applied entry must also be of that leader's term.

Switching to fast polls at age 7.5 s and to all replicas at 5.7 s cost 41 B/s per desk and region at 2%
loss; 8.3 s and 6.2 s cost 36 B/s, with no lapse in 80 desk-minutes at either loss rate.

A later check on four seeds (3580200 to 3580203) at 10% loss found 6 lapses of 1 to 3 s in 4 desk-hours, each shown as `no_quorum`.
A longer lifetime would hide them, but a lost majority must show within 10 s.

## Failover

Starting confirmation rounds only after the new leader's first scored entry had been applied gave a p50 of
9.3 s and a maximum of 18.7 s from the kill (30 kills). Starting them at the election, and only holding
the answer until then, leaves the desk 0.2 s behind that entry (14 kills: 8.6 s and 11.5 s at the time).

## Pushes

Followers push decisions too. It triples frames that are rare anyway, and covers a lost frame and a cut
link without a timeout. The first version gave the desk the decision's `log_index` as its witness. That is
the entry before the decision, so a recovery from old disks could have dropped a published decision; a
review against P3 found it, not a test.

An alarm with its batches takes 60 to 350 B, and it was serialized twice in a row: to the followers, then
to the desk. The leader now sends it to the desks while it replicates, and a 7-byte digest on commit. In
40 simulated runs with three sources in one region at 2% loss, the time from the deciding second to the
desk fell from 2.99 / 4.44 / 5.21 s (p50 / p95 / p99, 182 alarms) to 2.40 / 3.44 / 4.08 s (187).

## Readings

The first version accepted any reply once every replica had been tried, and trusted a replica's own belief
that it was caught up. The history checker then saw 7 of 690 reads on real processes report acknowledged
readings as absent. Absence is a claim about the whole log, so it now needs what a status needs: a
position confirmed after the request, and an archive with no gap there. That adds about 2 s to a query.
