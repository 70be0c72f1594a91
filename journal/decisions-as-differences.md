# Decisions as differences

## Problem

Every decision lists all open incidents, and cites about 48 detectors for each new estimate. A busy region logged 35 to 50 B/s of them, in entries of 130 to 520 B. The leader sent each once,
a follower pushed most of them again at up to 30 B/s, and a desk that had lost its radio for 4 minutes had about 10 kB to fetch. A reader of the ordered log then got a new alarm after 80 to 135 s
([the bug](bug-backlog-delays-stream.md)). [An earlier estimate](desk-backlog.md) was that differences would save a fifth. It counted only the sources that repeat exactly.

## Where the bytes were

In three recorded logs, a source took 24 B whether or not it had changed. A new citation took 30 to 43 B: a checksum of 4, the strength model of 4, and the rest for slots and missing seconds.
The header took 20 B, and each unverified circle 10 B.

| Recorded log | Decisions | Whole | As differences | Of those: header | Sources | Citations |
|---|---|---|---|---|---|---|
| Nine regions, 2% loss, seed 6820002 | 182 | 20,702 B | 8,952 B | 1,074 | 2,757 | 4,590 |
| One region, 2% loss, seed 6820003 | 51 | 11,427 B | 4,124 B | 309 | 1,631 | 2,013 |
| One region, 10% loss, seed 6820004 | 44 | 9,492 B | 4,334 B | 297 | 1,203 | 2,742 |

I chose the Golomb orders on these three logs. A new estimate still takes about 11 B, since its digits are noise, and its checksum 4.

## Options

| Option | Verdict |
|---|---|
| Send a difference as the entry's reference, and store the whole decision | It needs a digest of 6 B, and a catch-up would still send whole decisions. |
| Make the difference the entry | Chosen. Every replica has the previous decision, also after a snapshot. The archive's table keeps whole decisions, so audits and repairs are unchanged. The cost is a format version of the node's database. |
| Have the engine renew only the estimates that changed materially | It would save most, but changes what operators see, and many seeded results. Not tried. |
| An arithmetic coder over the matrix of cited seconds | Not built. Missing seconds are about 5 B of a citation at 2% loss. |

For missing seconds I tried four predictions of a slot's row, on the three logs' citations:

| A row that no earlier citation covers is predicted as | Bytes |
|---|---|
| Complete | 5,012; 1,999; 2,804 |
| The previous row, if that one repeated an earlier pattern (chosen) | 4,590; 2,013; 2,742 |
| The same, only after two adjacent rows | 4,637; 2,002; 2,768 |
| Always the previous row | 4,620; 2,092; 2,776 |

The difference has only the usual fields. The encoder decodes its own result, and writes the decision whole unless that is equal. So an acceptance, a time correction or a field that is added later cannot be lost.
My first version left out `gap_s` as rare, but 6 of 44 decisions in the storm had one.

## At the desk

A desk decodes a difference only against a decision that it has received from this log, never one from its disk, which a `resume` may have lost. It checks a digest of the result, and after a mismatch fetches a whole
decision. A difference whose base is missing waits, so the ranges of a backlog can still come from several replicas at once. The newest decision, for a preview, is fetched whole.

## Pushes and reports

| Change | Gain |
|---|---|
| A follower pushes only a new incident or verdict | The follower that does not send the halo pushed 26 B/s in the busy region of nine. |
| A push is bit-packed, and has a frame of its own if it is urgent | From a new incident's commit to the desk: 0.42 to 0.34 s at the median, and 0.64 to 0.66 s at p90 (26 arrivals each, seeds 6820100 to 6820104, 2% loss). One lost frame made the new maximum 1.64 s, against 0.66. |
| A confirmation no longer waits 0.35 s for another frame | The next frame was the following entry's, so the wait saved nothing: the leader sent 93 B/s with it and 90 without, in one run each. A status's age now peaks at 4.9 s without loss, not 5.4. |

The limit of 0.12 s for that phase is one frame with no payload. A push needs about 20 B, of which 10 are tags and the digest, and the link layer adds about 30. A lost push costs 1.3 s more,
and an immediate copy would not help, because losses come in bursts of a second.

Coding a decision now takes the leader about 5 ms in place of 1.5, measured on a loaded machine.
