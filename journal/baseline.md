# Baseline

The tag `baseline` is commit `7867cac`. The cluster first ran end to end at `0f8ce4a`, but one desk
test failed there, and the commits in between could not start a cluster or still had that failure.
So the baseline already contains the batched wake-ups ([node-cpu.md](node-cpu.md)), the forked
nodes ([node-memory.md](node-memory.md)) and the compiled region codecs.

## Checks on that commit

| Check | Result |
|---|---|
| `make demo` | Alarm 23.5 s after the source appeared, 3.6 m from it. |
| `make test` | 590 tests and 9 live tests passed. One live test hung in the launcher's calibration until its worker was killed by hand; the race is fixed since ([launcher.md](launcher.md)). |
| `demo --detectors 20000 --nodes 600 --duration-s 600` | Median evidence age between 2.7 and 3.6 s throughout. Five sources, first alarms after 14.5 to 32.5 s. Two of them, one on a corner, opened incidents in several regions, which merged into one each. At the end 192 regions were clear, 5 in alarm, and 3 undecided beside a source. |
| Capture of that run, 61 s | Highest minute: 116 B/s for a detector, 98 B/s between nodes. No link above 200 B/s plus one frame in any 10 s. |
| Killed leader; two nodes out; `up` against `replay` | `tests/live/test_cluster.py` passed. |

## Main job, against a later commit

`python benchmarks/main_job.py --nodes 3 --duration-s 140 --seed S`, alternately on an otherwise idle
32-core machine. The three values are seeds 661901, 661902 and 661903, each with 50 sources. The counts
end 110 s after they appear, so a source that needs longer counts as missed.

| | `baseline` | `3fa7ec3` |
|---|---|---|
| Time to alarm p50 (s) | 37.4, 38.8, 48.0 | 37.4, 37.7, 44.8 |
| Time to alarm p95 (s) | 111, missed, missed | missed, 94, 118 |
| Time to alarm p99 (s) | 114, missed, missed | missed in all |
| Within 90 s; found | 133; 144 of 150 | 136; 144 of 150 |
| Transport p50 (s) | 2.95, 2.89, 2.99 | 2.37, 2.55, 2.40 |
| Transport maximum (s) | 5.35, 5.17, 8.13 | 3.55, 4.23, 4.17 |
| Readings per node CPU-second | 14,070, 16,516, 15,679 | 15,089, 14,891, 16,143 |
| Radio bytes per reading, start-up and drain included | 68.8, 67.5, 70.7 | 67.7, 68.3, 68.1 |
| Peak memory of a node with 200 replicas (MB) | 400, 391, 393 | 434, 419, 421 |

Only transport improved: it was 1.85 s plus two serializations of the decision, one to replicate it
and one to the desk, and the later commit overlaps the two. CPU did not change beyond the spread of
the runs, and memory rose by 7%.
