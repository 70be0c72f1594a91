# A patrol's link is a signed token, and TAK gets state, not events

## The problem

A trial as a port's radiation program found that a patrol could only be given a viewer's token, which shows everything and reports nothing, or an operator's, which can close any incident.
The notification's text had no coordinates. The link has to work at either desk, also while the desks are cut off from each other, which is when a patrol needs it most.

## The link

| Option | Result |
|---|---|
| A random token, with its digest in a record, as for logins | Not built: the other desk refuses it until it has the record, and the console could not show the QR code again. |
| A login with a fourth role | Not built: every route would need a check by incident, and one forgotten route leaks the site. |
| The token in the path or the query | Rejected: proxies log both, and a map link would send it as the referrer. |
| **A signed token in the fragment, valid only under `/api/patrol`** | Chosen. A route refuses it unless it asks for it. One test walks the OpenAPI document and expects 401 everywhere else. |

The token holds the incident, the expiry, the dispatch's id and the call sign: 64 characters for "Patrol 1". The call sign is in it because a cut-off desk has no record to read it from.
The dispatch's id is a digest of the request's `Idempotency-Key`, and not the record's id, which changes when two desks have used one key.
A patrol's own keys are hashed with that id, so it cannot collide with an operator's record.

"Until the incident closes" has no bound for a threat, so a link also ends after 24 hours. A closed incident can reopen, and its link then works again. Ending it for good would need a record at
each closing; a patrol whose source has returned is better served as it is.

The notification's link is read-only. A receiver forwards `text` to pagers and chat rooms, and a report through a shared link would carry no name. The log line is built before the link is appended.

## The phone

The page draws a north-up sketch and no tiles: a tile server would learn the position, and the detectors' positions are not the patrol's business. A heading is computed from two projected points,
since grid north is 2.6 degrees off at the edge of a UTM zone at 60 N. The first version moved to the other desk only when its own did not answer. A desk that is cut off from the region does answer,
with an old position, so the page now also probes the other desk then. That probe runs beside the polling: in line, an unreachable peer would have delayed every update by its 8 s timeout.

## TAK

| Option | Result |
|---|---|
| `pytak` | Not used: its generator cuts degrees to four decimals (11 m), and what remains is one call of `asyncio.open_connection`. |
| Send the outbox's notifications | Rejected: those come only after 25 m of movement, and a queue would replay old positions to a server that returns. |
| **Send each incident's current state at each change, and every 4 s** | Chosen. Nothing is stored, and a restart of either side needs no special case. |

`taky` 0.10 taught three things. It drops `opex`, so an exercise is also marked in the call sign. It does not store an event that is already stale, and would go on giving late clients the previous one, so the last event
lives for 1 s. And it installs a top-level package `tests`, which shadowed ours for the benchmarks until ours became a regular package.

A port that only takes input never answers a ping, so silence is a fault only from a server that has answered before.
