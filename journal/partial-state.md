# A desk served a partial or unknown state as if it were whole

## The problem

Five faults had one cause: "I do not know" had no form in the desk's state, so it took the form of a zero or of an empty list.

| Case | Served | Truth |
|---|---|---|
| Database lost, region unreachable | A list of the other regions' incidents | One more was open |
| Disk lost, region unreachable | Sequence 0 | Sequence 1 had been published |
| All nodes dead, desks restarted | "0 Unwatched" for 46 s | The outage had never ended |
| Nodes back after an outage | "Half of the detectors are silent. Call maintenance", for 30 s | They had had no node to report to |
| Both desks stopped | "Open the other desk", and no outage line | Nothing was known of the other desk |

## The design

`StatusBoard.is_complete` is the one test, and statuses, lists, exports, the feed, metrics, commands and the console derive from it.
The desk also narrows what it does not know. `desk/refill.py` takes a peer's position, outages and open sightings for each region
that has not been current since the start, and the unwatched regions are stored.

## Options

| For | Option | Result |
|---|---|---|
| Incidents | 503 for any list while a region lags | Tried earlier. It hid the other regions' alarms for as long as the outage lasted. |
| | Overlay the peer's `Incident` documents | Not built: they would take no acknowledgement, and send no notice. |
| | Copy decisions from the peer | Not built: the link counts sequences too, and a desk would publish what no region had sent it. |
| | **Copy sightings** | A sighting depends only on its region's log, so the desk's own later replaces it under the same key. A copy must hold back the replayed older ones, or an acknowledged 40 cps falls back to 3.6 cps and rises again. |
| Unknown sequence | `null` | It breaks every client that compares sequences, at each first start of a site. |
| | 503 for `/api/regions` | One dead region would hide all others. |
| | **503 for the one region, a flag in the list** | A reader of the list without a cursor or the flag can still see 0. |
| Outage | Derive it from the stored evidence time | A desk that was merely stopped for a minute would sound for healthy regions. |
| | **Store the unwatched set** | A region that recovered meanwhile sounds until its first answer. A known region gets 20 s, not 60. |

A Prometheus alert on incomplete regions was added and removed: such a region is unwatched within 60 s, which already pages.

## Cell shares

The map took the worse of the desk's own estimate and the region's report, and the details took the report: 24% against 9% blind
in a shower. The region knows each detector's response, and the desk does not. The status now gives the shares, and the estimate only
ranks the cells.

## Limits

Without a peer and without `published.bin`, a database from a backup looks whole. A peer that lagged this desk gives a sequence that is too low.

## Tests

`tests/desk/test_refilling_desk.py`, and the last four tests of `tests/desk/test_conditions.py` and of `tests/desk/console/test_outages.py`.

On a live demo with all 12 nodes killed, desk 0 showed 4 unwatched regions in its first answer after both desks had restarted. When its files
were then deleted, it listed both open incidents, with their acknowledgement and escalation, in its first answer (one run).
