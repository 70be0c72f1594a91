# The slowest commands and routes

## Problem

Nobody had timed every route, and the commands' figures were of 0.1.0. `benchmarks.api_routes` now takes
the routes from the desk's OpenAPI document, and times them on 15,000 incidents and 50,000 detectors.

## Findings

All but seven routes answered within 0.2 s. The slow ones export a whole month. Three of them
already worked in a thread, but two held the event loop, so an alarm that arrived meanwhile waited.

| Route, one run of four requests each | Before: time, all of it a stall | After: time; longest stall |
|---|---|---|
| `/api/incidents?all=true`, 41 MB | 0.36 to 0.40 s | 0.38 s; 37 ms |
| `/api/incidents.geojson?all=true`, 44 MB | 0.74 to 1.06 s | 0.71 s; 80 ms |

They now encode 200 incidents between two turns of the loop. A thread would not help, because msgspec
holds the interpreter's lock for the whole call.

## Not changed

- A desk took 13 s to restart on that month, but only because the benchmark had written all of it within
  the last minute. The desk defers the closed incidents that its checkpoint covers. I first took it for a defect.
- `status` takes 10 s against a desk that has just started and hears no region, as with `gammamesh console`.
  The desk waits on purpose, since its disk may lack decisions that it has published.
- `coverage` of 50,000 detectors spends half its time on each region's table of cells, which the engine
  builds in the same way. The profile of `plan` is flat.
