# Re-routing without loops

## Problem

When a replica dies, a third of a region loses its route at once, and most neighbors of an orphan are
orphans too. They must re-route within 15 s, on 200 B/s, where asking one neighbor takes 0.35 s, and
a loss burst of 2 s looks like a death.

## Design

Considered on paper: path vectors allow transient loops and cost a byte a hop; ranks from the plan are
loop-free but cannot reverse a tree whose root has died. Chosen: the feasibility condition of Babel,
with the replica's time in each acknowledgement as the sequence number. A detector takes a new parent
only for a newer epoch than its own, which no descendant can have. A newer epoch also shows that the
route worked after the failure, so orphans do not attach to each other. Routing needs no periodic
message of its own, and the tests check every second that there is no loop.

A detector keeps sending to the old parent until it has a new one, so suspicion is cheap and the
timeouts can be short.

## What each change gained

| Change | Before | After |
|---|---|---|
| Send the rounds since the last acknowledgement again after a failed route | dead replica: delay p95 11.3 s, p99 16.5 s (13.6 s when the replica requested them at once) | p95 4.7 s, p99 7.6 s |
| A relay with 6 children or 16 descendants acknowledges every second period. Each child costs 13 B/s, and relays with 9 had no room left for backfill. | half the relays dead, 10% loss: p99 47 s, later 18 s | 26 s, later 11 s |
| Search 0.5 s after the probe, not 0.9 s, and a relay timeout 0.45 s shorter (0.3 s shorter is the default) | last detector timely again after 12.5 s (mean of 18) | 11.4 s, for 2% more bytes |
| Refuse busy parents during the first 3 s of a search | 12.0 s | 12.0 s; removed |

`python -m experiments.mesh_options 8 7000 3 default no-resend no-busy` (in commit 0d32f47a) repeats the first two.

## What failed

**The epoch as the only sign of life.** It needs no poison messages, and worked on the grid. On a deep
tree one lost acknowledgement made every descendant search, and the solicitations crowded out the
acknowledgements: a minute after the fault, up to 19 of 100 detectors still had no route. Now a relay sends its children
a heartbeat even without a new epoch, and tells them to search only after its own search has failed.

**Acknowledgements behind late readings.** A long acknowledgement fit no gap, so loaded relays sent
9 B/s of them where they needed 40. The first frame after a round may now overrun the gap, and goes
to an acknowledgement.

## Not solved

On a 3.9 km fence of 100 detectors in single file, the death of an end replica leaves a chain of about
15 hops that carries 40 detectors. It re-routes in 13 to 22 s, and its relays then have almost no room
for backfill, so some readings wait minutes in their buffers. Three parallel chains exist, but routes
converge on the shortest. Choosing parents by load, or shorter regions on such sites, should help.
[bug-loaded-relay-silences-fence.md](bug-loaded-relay-silences-fence.md) has later attempts.
