# Sources that grew or decayed slowly were missed, cleared or misestimated

Found by the independent tester of the engine.

## How it showed

A source that grew over hours never alarmed, and its detectors were quarantined. One that grew over days was
`clear` 99% of the time. One that grew or decayed after its alarm kept its first estimate.

## Cause

Only steps were tested, and the fitted levels absorbed everything slower. An estimate was final after its
first minutes.

## Fix

Each detector has a long-term rate, with which the newest counts are compared every 512 s
(`docs/detection.md`, "Gradual changes"). That withholds `clear`, alarms, and refits or ends a known source.

## What failed or was rejected

In the first 12 seeds of that campaign, 1 of 8 decayed sources stayed in alarm (seed 3130010). That is open.

## Test

`tests/engine/test_gradual_sources.py`, and the `gradual` campaign.
