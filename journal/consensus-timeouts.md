# Timeouts and wire form of consensus

## Problem

Commits must resume within 8 s at p99 after a leader dies, so a follower can wait only about 3 s. But
a 2 kB entry occupies a 200 B/s link for 11 s, and at 10% loss a link has a burst of more than 2 s
about once a minute. Neither may look like a dead leader. And the replication link has 105 B/s, of
which the entry takes 70 and the frame 22.

## Election policies

`python experiments/election_timeouts.py 100 4`: for each row and loss rate, 16.7 hours without
faults and 1,000 paused leaders, in a region of three detectors. The time runs from the pause to the
first committed entry of readings. The rates rest on 0 to 19 elections, so they are rough.

| Policy | 2% loss: elections an hour | resume p50 / p95 / p99 (s) | 10% loss: elections an hour | resume p50 / p95 / p99 (s) |
|---|---|---|---|---|
| Ranked from 3 s, up to 1 s more on a lossy link (default) | 0 | 4.1 / 4.9 / 6.6 | 0.06 | 5.1 / 8.0 / 10.6 |
| The same, up to 2 s more | 0 | 4.1 / 5.2 / 6.6 | 0.12 | 5.8 / 8.4 / 10.3 |
| Ranked from 3 s | 0 | 4.0 / 4.7 / 6.3 | 0.42 | 4.3 / 7.0 / 9.9 |
| ... with retries every 1.4 s, not 0.5 s | 0.06 | 4.0 / 4.8 / 6.6 | 0.90 | 4.2 / 7.4 / 10.1 |
| ... without pings | 0 | 4.0 / 4.7 / 6.5 | 1.14 | 4.2 / 6.8 / 10.2 |
| ... with election messages on the reliable stream | 0 | 4.0 / 5.5 / 8.3 | 0.96 | 4.2 / 7.9 / 10.6 |
| ... without link-level contact | 0 | 4.0 / 4.6 / 6.3 | 0.48 | 4.2 / 6.9 / 10.0 |
| Ranked from 5 s | 0 | 6.0 / 6.7 / 8.7 | 0.06 | 6.2 / 9.0 / 11.8 |
| Randomized, 3 to 6 s | 0 | 4.9 / 6.5 / 7.5 | 0.12 | 5.2 / 8.3 / 11.0 |

* **Reliable delivery was my worst mistake.** Vote requests are repeated on a timer, so during a burst
  their copies piled up in the radio's stream, and all had to be sent, and answered, before the
  election could go on. Sending them unreliably gains 2 s at p99. Quick retries had been no gain at
  all on the reliable stream, and are a small one now.
* **The remaining tail is the channel.** With the leader gone, one pair of links carries four round
  trips (pre-vote, vote, no-op, first entry), and a burst on either stops all progress. At 10% loss
  no policy reaches 8 s at p99.
* **A needless election takes bursts on both of the leader's links at once**, since the other
  follower refuses the pre-vote otherwise. Each further second of timeout therefore divides the rate
  by about e squared. Spending that second only on links that have recently been silent often keeps
  the fast failover at 2% loss. A replica needs a minute or two to learn this after it starts.
* **Link-level contact** does not show in this table, whose entries are tiny. It is for long entries:
  a 2,500 B entry deposed the leader in `test_long_entry_causes_no_election` until the test's radio
  acknowledged fragments, as the real one does.
* **A leader that sends but cannot hear** keeps its followers from campaigning until it resigns. With
  one limit of 7 s, 5 of 12 such cuts on real processes took over 10 s. It now resigns after 4.5 s
  when both peers fall silent together, and keeps the 7 s when it depends on a single link.
* Randomized timeouts do better here than the 14 s that the design modelled, because terms that
  belong to ranks cannot split votes.

In a full region the first measurements were 7 to 8 s, not 4. A trace showed why. The follower queued
a long frame of forwarded readings in the 10 ms between the new leader's no-op and its own fsync, so
its acknowledgement waited 0.9 s, and then the first entry was 300 B long. Both were fixed in
`region/ingest.py`.

## Bytes

A full append carries two terms, two indexes and a commit index: about 12 B after a month. In steady
state all of these are predictable, so the short form sends 4 bits of the term, 12 of the index and
usually 1 for the commit index: 3 B, and 3 B for the acknowledgement. The low bits are ambiguous only
for a message that is overtaken by 2,048 entries within one link session, which the radio rules out.

My first sketch of ReadIndex had a round counter in both messages, 6 bits each, with its own wrap-around
argument. Using the index of the next entry as the round removed the field: that entry's commit
proves leadership after the request.

## Snapshot or log

A follower's link has about 100 B/s to spare, whichever is sent, so the shorter is faster. The log is
preferred up to 1.5 times the snapshot's size, since it also fills the archive and the engine's
window. The margin also prevents a loop, in which the entries that accumulate during one transfer
justify the next.
