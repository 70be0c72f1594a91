# Bounding the memory of unread responses

## Problem

Six hundred clients that requested the event stream and never read raised a desk from 200 to 640 MB.
Each held a page of 200 decisions three times: as objects, as a list of events, and joined.

## Method

One desk with a scripted link and 1,000 alarms of 100 batches each (5.5 MB of JSON). Clients on loopback
have a 4 kB receive buffer and never read. The figure is the process's highest resident size in 25 s,
in MB, from about 195 at rest. Each cell is one run. The steps are cumulative.

| Step | Events, 600 clients | Events, 1,800 | Whole log, 600 | 200 pipelined requests, 600 |
|---|---|---|---|---|
| Release 0.1.0 | 783 | | 2,539 | 540 |
| Pages of 16, 32 kB slices, a 64 kB socket buffer, h11, a 96 MB limit | 324 | | 419 | 320 |
| Pages of 8, a 64 MB limit | 376 | 604 | 365 | 339 |
| No page kept twice, 8 stored reads at a time, a 4 kB write buffer | 271 | 335 | | |
| A full collection after 200 interrupted streams | 250 | 325 | 246 | 240 |

A reading client fetched the whole log about as quickly at every step (0.15 to 0.29 s, on a loaded machine).

## Wrong guesses

- **Smaller pages would halve it.** They did not. A client counted against the limit only once the
  server's 64 kB write buffer was full, and all clients filled theirs in step, so the limit acted late.
- **Dropping a client frees its memory.** Of 43 MB traced after 491 drops, 30 were garbage: a cancelled
  stream is a reference cycle, and the process's thresholds make full collections very rare.

## Options not built

| Option | Why not |
|---|---|
| uvicorn's `limit_concurrency` | Stalled clients would lock the operator out, and it bounds no bytes. |
| Holding new requests while over the limit | The same lock-out, for as long as stalled clients keep arriving. |
| Keeping httptools | It parses every pipelined request in a read. h11 parses one at a time. |

The cost still grows with the connections that arrive in one burst, by about 60 kB each, until they
are dropped. The file descriptor limit bounds that.
