# One transmitter for each node: the first results

`shared_transmitter` runs end to end, in simulation and live. It is not the default, because it misses recovery limits. All runs shared a busy machine, and the samples are small.
"Draft" means an earlier version of a0958b93, which broadcasts entries and the halo.

## Live

`main_job.py --detectors 2000 --sources 12 --nodes 6 --duration-s 240 --seed 4650100 --capture`, at 2% loss without faults, one run each. Both found all 12 sources within 90 s.

| | fbafdb3 | One transmitter (draft) | Target |
|---|---|---|---|
| Busiest node's mean, B/s | 903 (simulated, 900 detectors, 8 seeds from 4650000) | 171 | 150 |
| Bytes a reading, whole run with its start | 67.0 | 41.6 | |
| Bytes a reading, captured steady state | | 34.7 | 30 |
| Transport of first alarms, p50 / maximum of 12, s | 2.8 / 5.2 | 3.9 / 6.2 | 2 / 4 |
| Readings per node CPU-second, ten replicas a process | 3,115 | 2,283 | |

No transmitter exceeded its rate in the capture. A profile puts 12% of a node's CPU in the link layer, and 21% in decoding and checking the heads' frames, which all three replicas now do.

## Simulated

With 900 detectors (draft, seed 4650001), the middle region's leader sent 105 B/s at 2% loss, the follower with the halo 166, and the heads' parent 107. A reading cost 32.6 B.
At 10% loss all three sent 192 to 199 B/s, a reading cost 41.5 B, and over 1% of the readings were still uncommitted after 20 s. Headers and tags are 45 to 60 B/s of each node's load.

Scenarios at ee71f312, seeds 4652000 and 4652001. Each cell has the median and the maximum.

| Scenario | Measure | Result |
|---|---|---|
| `leader-failure` | Commits resume, s | 9.5, 15.2; the limit is 8 |
| `leader-failure-lossy` | The same | 6.5, 13.1 |
| `second-restart` | The same | 25, 27 |
| `node-down` | Alarm later by, s | 0.3, 0.4 |
| `lost-quorum` | Undecided after, s | 5.9, 6.0 |
| `desk-restart` | Alarm shown, s | 3.0, 3.4 |
| `detector-deaths`; `relay-deaths` | Region rerouted, s | 7, 11; 15, 20 |
| `bad-clocks` | Reporting again, s | 9, 91 |
| `forged-frames` | Uncounted frames | 0 |
| `power-loss` | Backfilled, s | 144, 251 |
| `steady-lossy` | Commit of a reading, s | 3.0, 385 |
| `hotspot` | All acknowledged | Not within 600 s |

The outage, disk, `hour-away`, `steady` and `leader-failure-20` scenarios, `chaos`, a capture with faults and `benchmarks/radio_targets.py` have not run with the setting.
Of 50 random seeds from 4651000 (draft), 49 passed. The other stalled with the symptom of [this bug](bug-acknowledged-entry-never-resent.md), and was not replayed after the fix.

## What the traces suggest

- A cold start leaves a backlog for 17 to 35 s, so the slow `leader-failure` trial killed a leader whose followers were still behind. Probes and clock samples fill the first 8 s, and heads
  open their sessions with the other replicas only after 7 s.
- A decision crosses the air twice, to the followers and then to the desks, which adds 0.45 to 0.65 s. If desks and a region's replicas were one audience, desks could overhear the entry, and only a digest would follow the commit.
