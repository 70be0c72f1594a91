# An overloaded desk polled more, and its streams fell silent

**Found by** the run of 200,000 detectors, in which 1,330 of 2,000 regions read `no_quorum` and alarms came minutes late. An independent check of the promises also saw an event stream silent for 4 s, and TAK for 13 s, on a core that was 85% busy.

**Causes.** Each of these added load or delay because of load.

- A late desk found its confirmations overdue everywhere. It then polled every 0.6 s, and all three replicas.
- While any confirmation was about to expire, each read rebuilt all status records, and each change of a blind region rebuilt the whole health summary.
- The link read up to 2,048 datagrams in one turn of the event loop, which took seconds. An event stream sent 8 decisions in each turn, and TAK rebuilt all markers in one.

The silences repeat with `benchmarks/desk_port.py`: 0.5.0 had up to 15 s on the stream and 11 s on TAK with 100 known sources, and 9 and 7 s when short of CPU. The original run was not replayed, so that these were its causes is an inference.
Its `evidence_gap` of 9 s was logged by a region, and is not explained.

**Fix.** For 20 s after a timer has run 0.25 s late, all regions share 30 extra polls a second. The others get their regular poll, to one replica. Status records take 8% of the time, but are never over 3 s old, and no verdict outlasts its confirmation.
A desk reads datagrams for at most 0.3 s in a turn, and the streams together encode for 50 ms. The overview and the phones' answers without news slow down by themselves. [The other changes](desk-work-per-change.md) lower the load.

**Measured** with `--detectors 200000 --decisions-per-s 90 --desks 1 --cpu-share 0.4 --duration-s 15`, seeds 6850200 to 6850202, with 20 consoles, 200 phones and both receivers. Each phase has 15 s and about 1,350 decisions.

| | 0.5.0 | Now |
|---|---|---|
| From a region to the stream before the shortage, p99 | 1.7 to 3.0 s | 0.9 to 1.0 s |
| Decisions delivered on 0.4 cores | 55 to 72 | 556 to 599 |
| Longest silence of the stream then; of TAK | 6.1 to 8.7 s; 4.1 to 6.9 s | 2.1 to 3.0 s; 1.2 to 1.4 s |
| Most unconfirmed regions in the next phase | 15 to 235 | 0 |
| From a region to the stream 15 to 30 s after the shortage, p99 | 39 to 41 s | 1.1 to 1.2 s |

**What failed.** With the poll budget and the lower load alone, turns still took 5 s. Reading for only 0.1 s in a turn then starved the link, and 1,886 regions were unconfirmed.

**Cost.** An overloaded desk repeats few lost polls. On a site of over 100 regions, a change of status that comes with no decision shows within 1 s, and 3 s under overload, where it took 0.2 s.
At that size the desk still fills a core, and its consoles' p99 is 0.7 to 1.2 s. On 0.4 cores it cannot keep up, and the stream's silence still exceeds 2 s.

**Tests.** `tests/desk/test_poll_budget.py` and `tests/desk/test_work_per_change.py`. Only the benchmark covers the limit on reading.
