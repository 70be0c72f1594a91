# Archive repair

## Problem

A replica that returns by snapshot lacks history. The links to the leader are half full, and a frame in
progress is not interrupted, so priority alone does not protect commits: one 255 B repair frame delays
an entry or its acknowledgement by up to 1.3 s.

## Design

- The link between followers is nearly idle, so repair pulls from the other follower in chunks of 8 s.
  On a link to the leader it takes 160 B, then pauses for 2 s. It stops while there is no leader, because
  votes use the followers' link.
- The replica that lacks data pulls, and the server keeps no state. A request names a range of log
  indexes and the checksum and length of a partial download, so a transfer resumes after a lost session,
  and on another peer if that has the same segment.
- Comparing inventories or hash trees was not built. Segments end at the same indexes on all replicas
  and hold only committed entries, so a replica knows what it lacks without asking.
- An expired run of segments leaves one marker row, which is copied like a segment. Without it a new node
  could not tell expired history from missing history, and would ask for it forever.
- Pins travel with their segments. A neighbor's citation is not in the log, so a replica that was down
  would otherwise expire those readings.

A whole segment is fetched even if only its end is missing, which wastes at most 17 kB per gap.
