# Reader cursors

## Problem

A reader must never see an older decision after a newer one, also when it changes desks or a desk
restarts with an old disk. Desks receive the regions' logs in different interleavings, so a row
number of one desk means nothing on another. The event id travels in a request header, which common
proxies limit to 8 kB.

## Options

1. **Desk-local row number.** A few bytes, but another desk can only start over.
2. **A time watermark plus exceptions.** Tens of bytes. Rejected on paper: it is exact only if no
   region later logs a decision with an older `time_s`, so order would depend on clocks, and a desk
   cannot know that it holds every decision below the watermark.
3. **Each sequence modulo 2^k.** Small, but ambiguous for a reader that is more than 2^k behind in
   one region, and an alarm that is updated often gets there within hours.
4. **The whole vector of sequences.** Exact, stateless and the same on all desks. Chosen; what is
   left is its size.

`python experiments/cursor_encodings.py`, log-normal sequences (sigma 1), sizes in bytes:

| Regions, median sequence | Decimal list | uint32 | uint32, zlib | Byte planes, zlib |
|---|---|---|---|---|
| 200, 1,500 | 930 | 1,068 | 720 | 473 |
| 2,000, 50 | 6,412 | 10,668 | 4,184 | 2,855 |
| 2,000, 1,500 | 9,368 | 10,668 | 6,284 | 4,336 |
| 2,000, 180,000 | 13,501 | 10,668 | 8,352 | 6,612 |

Only byte planes stay under 8 kB, and at 2,000 regions they are also the fastest compact form (about
100 us). Readers that are up to date have equal vectors, so a cache on the vector's bytes encodes
each id once for all of them.

An id on only the last event of a burst would save bytes, but a reader that is cut off inside the
burst would then see decisions twice. Every event has one.

## Consequences

* The stream has no queues. A reader is a vector; the stream compares it with the mirror's and reads
  the difference, from memory for the last 4 decisions of a region. Replay, live tailing, a slow
  reader and a lagging desk are one code path.
* The default stream carries only decisions, so every event advances a sequence by exactly one.
  Statuses are opt-in.
* Statuses are shared between readers for 0.2 s. Two holes were found by reasoning and now have
  tests: the shared copy could outlive a confirmation, and it could be older than a status that the
  same reader had just read singly.
* At 20,000 regions the id would be about 43 kB. It would then have to move into a request body, or
  the stream be split by district.

## Epochs

A `resume` can give one sequence two decisions, so a vector of sequences no longer says what a reader has
seen. The id gained a second vector, of epochs, after a period. It is left out while all are 0, so the ids of
a site that was never resumed, and all stored ones, are unchanged. With 2,000 regions, sequences up to a
million and four epochs at random, the id stays under 8,000 B. journal/lost-decisions.md has the design.
