# Node memory rises in steps

**Found by** a city run, and by the independent check of the client record: nodes of 100 replicas grew by 6.7 MiB a replica in
1,300 s, and no end was seen.

**Finding.** No leak showed. Every run had ended while the replicas' windows were still filling.

| Run | Result |
|---|---|
| Real processes, `demo --detectors 400 --nodes 3 --sources 1 --seed 5 --speed 5 --duration-s 7200`, 4 replicas a node | Anonymous MiB of the largest node: 140 at 400 s, 155 at 1,200 s, 160 at 3,000 s, 163 from 4,200 s to the end |
| Simulation, regions of 100 detectors, 5,600 s: the objects that one replica reaches | 1.9 MB at 200 s, and 2.9 to 3.2 MB from 800 s on |
| Simulation, 9 detectors, one week, with a standing source, and a node killed and often another paused each hour | 0.96 to 1.11 MB from the second hour on, for the node that never restarted |
| Simulation, two regions of 8 detectors, 12 hours, with a visiting source and a kill, cut or detector outage every 10 minutes | 1.22 to 1.28 MB from the second hour on, without a trend over 72 visits |

**Wrong guess.** The process almost never collects its oldest generation, so I expected cyclic garbage from checkpoints or rebuilt
engines. With the collector off, 900 s with a source and three failovers left none. Whole replicas are cycles, though
(bug-failed-replicas-accumulate.md).

**Not measured.** A node of 100 replicas for longer than 1,300 s, and real processes under faults.

**Test.** None: the runs take minutes to an hour.
