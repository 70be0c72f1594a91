# The desk and its screens at a working port

**Problem.** The target is a p99 of 250 ms from a decision's arrival to 20 consoles and 200 phones. At 50,000 detectors, 20 consoles alone had 485 and 534 ms in two runs. A port with no
registered sources has about 750 open incidents after ten minutes, and 17 decisions a second. Three separate costs grew with that.

## The overview

Every answer held every incident, about 1.5 MB, and each console fetched it up to ten times a second. The desk was 75% busy: 41% of that built and encoded the overview, and 12% sent it.

| Option | Verdict |
|---|---|
| Send only the first incidents | Not built. The map, the counters and the sound need all of them. |
| Compress the shared document | Not built. It saves the sending, but neither the encoding nor the browser's parsing. |
| Keep each console's last answer at the desk | Not built. It needs sessions and their expiry. |
| **Give each field and incident the version of its last change** | Chosen. The desk keeps no state for a console, and any version since its start works. A version of another process yields everything. |

Each answer still lists every open incident, in order, by its id if it is unchanged. So no removal can be missed. `/api/overview` is unchanged for other clients.

## The phones

A phone asked once a second, so its p99 could not be under 1 s. It now passes the `updated_at` that it has, and the desk holds the request until that changes, for at most 1 s. The number of requests is the same.

## The browser

Nobody had measured it, and it was the largest part. With 499 incidents, Chromium without a GPU took this much CPU on its main thread for each update. The core was shared, and each figure is one run of 12 s.

| Change, each on top of the last | ms |
|---|---|
| The overview's changes alone | 265 |
| The queue lists 30 cards at a time and the map labels 30; the banner summarizes one condition of a group, and finds incidents in a map | 114 |
| The detectors' dots are an image that only the camera repaints; a circle that its marker covers is not drawn | 74 |
| A marker without a label is built again only when it changes | 61 |

The 499 labels also covered the whole map. Every incident in view keeps a marker that can be clicked, and the queue says how many unlisted ones are not acknowledged.
Rendering only the cards in view would have kept one long list, but the guard against clicks on moved buttons measures every card. My first cache of markers kept a label after "Show fewer",
because the page's element was the cached one.

## A desk at 200,000 detectors

The first port of 200,000 detectors overloaded both desks after 300 s, at about 60 decisions a second. A desk that falls behind polls more often, because its confirmations are overdue, so it did not recover:
it dropped a quarter of its datagrams, and showed up to 1,330 of 2,000 regions as `no_quorum`. Both desks and their clients shared four virtual cores.

The largest single cost, 22%, was quadratic: each decision looked at every listed incident for a clock that was ahead of its own region's. Each region now has the latest start of its incidents, in one array.
Two more scans of all open incidents ran for each decision, for known sources that did not exist. The rest is flat, and half of it is the radio link.

The question for one more run: with those scans gone, and a core of its own, does a desk keep up with the same counts?

It did, at 90 to 100% of a core and about 90 decisions a second, with no dropped datagram and at most 3 regions with `no_quorum` after the start. That run also had a faster desk machine with eight cores, and no consoles, so
I cannot say how much the change gave by itself. The second desk was restarted during it, with the next change.

## Commits and the GIL

The store's thread ran one statement for each row, and each waited for the GIL again. Beside a busy event loop, a commit of 500 rows took 1.02, 0.15 and 0.47 s. With up to 240 rows in one statement, it took 0.11, 0.09 and 0.09 s.
On one core there is no difference, so my first measurement showed nothing.

## The result: the target is missed

| 50,000 detectors, one run each; p50 / p99 (ms) | Consoles | Phones | Cores of both desks |
|---|---|---|---|
| The whole overview, 660 s | 118 / 534 | None | 1.05 |
| Changes, and 200 phones, 540 s | 74 / 341 | 26 / 193 | 0.95 |
| The same, with the later changes above, 660 s | 99 / 490 | 56 / 325 | 1.09 |

I had expected the changes alone to reach 250 ms. They made room for the phones and the browser, but the desk is as busy as before. The last row is worse than the second. It ran longer, with more incidents and another seed,
and the VM lost 10% of its time to its host; I did not repeat it, so a loss from the later changes is not excluded.

**What stands in the way.** The desk with the screens used 0.66 cores in the second run, on one event loop, and queues form at that load. By its profile, 21% rebuilt the overview, most of it the 500 statuses and the conditions,
and 6% selected and encoded the changes. About 15% was the HTTP stack, for 400 requests a second, and 12% the radio link. No single function had over 3% of its own. A console also pauses for up to 100 ms between two requests.
One pushed stream of changes for all screens would remove the requests and that pause. The browser's own delay on an idle machine was not measured; `benchmarks/desk_load.py` reports it as `painted`.
