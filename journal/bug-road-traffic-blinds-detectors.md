# Trucks got the detectors of their road quarantined

Found by an independent test of the engine, and confirmed by an independent model of gate roads.

## How it showed

Trucks of 3 to 10 cps passed a row of healthy detectors every 5 minutes. On 10 of 10 sites, 8 to 12 detectors were then `bursting`, and 8 sites missed a source of 10 cps that added up to 1,200 cps.

## Cause

At the first detector that it reaches, a passage is a step that ends and recurs. That detector was quarantined, and the next one became the first. The test of pulses took a series of trucks for a cable, and quarantined
the row at once. Each truck then restarted the hold, which grows fourfold with each quarantine.

A long hold also restarted by chance. Each page was tested at 3 standard deviations, and a hold of 7,680 s has 240 pages.

## Fix

`lagged_peaks.py` finds peaks at adjacent masts of which each is low during the other, which no standing pattern gives. They veto the quarantine, and their seconds are masked for the pulses and the hold.
A detector that bursts beside the road is still judged by its other peaks. The hold's limit grows with the logarithm of its length.

On 9 fresh sites from seeds 6102000 and 6107000, with a truck every 300 or 120 s, no detector was `bursting`, and the source alarmed 14 to 16 s after it started 100 m outside the site.

## What failed

- An earlier trial looked for peaks only in the last 96 s, and still blamed the row's first detector. The search now starts at the candidate's onset.
- On 2 of the script's first 10 sites, that detector was still blamed for 8 to 18 minutes. The next detector's peak had lasted one second, and was dropped as corrupt. The veto now reads such spikes, and both sites pass.
- Reading all raw counts let a neighbor with a corrupt reading every 30 s prevent a quarantine, on 6 of 6 sites of an independent test. Only rare spikes count now.

## Cost

No detector is quarantined in the first 20 s of a peak. Adjacent detectors that burst independently can pass for a road, which delays their quarantine. In an independent test, three of them raised 8 false incidents on 6 of 6 sites, against 4 on 4 before (`tests/known_issues/test_open_independent_bursts.py`). A road that lifts only one detector still makes it `bursting`.

## Test

`tests/engine/test_busy_road.py`
