# Archive repair

## Problem

A replica that returns by snapshot lacks history. The links to the leader are half full, and a frame in
progress is not interrupted, so priority alone does not protect commits: one 255 B repair frame delays
an entry or its acknowledgement by up to 1.3 s.

## Design

- Repair pulls in chunks of 8 s, which the radio cuts to its idle air time. It stops while there is no leader.
- The replica that lacks data pulls, and the server keeps no state. A request names a range of log
  indexes and the checksum and length of a partial download, so a transfer resumes after a lost session,
  and on another peer if that has the same segment.
- Comparing inventories or hash trees was not built. Segments end at the same indexes on all replicas
  and hold only committed entries, so a replica knows what it lacks without asking.
- An expired run of segments leaves one marker row, which is copied like a segment. Without it a new node
  could not tell expired history from missing history, and would ask for it forever.
- Pins travel with their segments. A neighbor's citation is not in the log, so a replica that was down
  would otherwise expire those readings.

## A missed deadline

`gammamesh chaos a --seed 2000001 --nodes 27 --speed 2` at 7545273 repaired a history of 107 s in 711 s, against a deadline of 600 s plus that history.
That run was not repeated, but the waits of the design add up to it. A peer served a segment only once it had closed, up to 256 s later. The replica asked again after 60 s,
and then fetched all 256 entries, 18 kB, however few it lacked. At the 45 B/s that a busy peer has idle, those are 716 s.

With one transmitter a node, that rate is the usual one, and it is below the log's 70 B/s. So the deadline failed for any long history too: 630 s of it took 711 to 1,208 s
(`empty-disk` and `old-disk`, seeds 5251000 and 5251001).

- A peer now serves an open segment too, and ends each segment with the last entry that is missing.
- Each peer sends another segment at the same time, the leader too: 48 and 49 B/s in one run. The median commit meanwhile rose from 1.14 to 1.30 s.
  A segment's first chunk has 16 B and only tells its range, so that the other peers need not wait long to choose theirs.
- My first version dropped a partial segment when its peer was silent for 8 s, which cost 300 s in the first run. The next free peer now continues it.

The deadline stays: two peers send 1.4 times the log's rate, and the 600 s cover a last segment from one peer alone.

**Tests.** `tests/region/test_repair.py`.
