# A backlog did not end while a follower caught up

**Found by** an independent test of the limits, whose storm left 12,938 old readings unacknowledged after the radio's redesign. A detector's acknowledgement stops at its oldest hole,
so a few hundred missing readings cause that many.

**Causes.** In a simulated storm with an endless snapshot, the missing readings were already on the nodes.

1. While a follower caught up, backfill got only what the transmitter had left, or 10 readings an entry. The catch-up leaves nothing, and a lossy mesh delivers about that many old readings a second.
2. A follower forwarded old readings only if nothing was queued for the leader. It tested that just after it had queued the fresh ones, of which nearly every entry lacks some at 10% loss.

**Fix.** Backfill keeps a share of about 37 B an entry beside a catch-up. The follower tests its queue first.

**Wrong guesses.** A higher share of what is left changed nothing, since nothing is left. I then blamed the limit on the mesh's requests, which no longer mattered after the fix.

**Cost.** While both have work, the catch-up loses that share.

**Tests.** `tests/region/test_storm.py`: a backlog of 3,000 readings ends within 200 s, where 1,200 remained. `tests/region/test_forwarder.py` has the second cause.
