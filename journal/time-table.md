# Where the main job's time goes

## The question for separate machines

The target is 50,000 detectors on 1,500 nodes, each a process with an eighth of a core and one transmitter, under the load of a working port. That needs about 150 GB and
70 cores with the simulated detectors, so one machine of 32 cores cannot run it in real time. A smaller site cannot stand in for it: the p99 is set by the busiest few of
500 districts, and a site of 20 regions usually has none of them. The questions are:

1. How long does an alarm take at full size, against its limit, and which phase and which resource make the last ones last?
2. Do the promises and deadlines hold through a real power loss of a sixth of the hosts, a partition and empty disks, at 2% and at 10% loss, with no station above 200 B/s?

## Method

`benchmarks.multi_machine` ran with `--detectors 50000 --sources 200 --duration-s 660 --working-port` and `--core-share 0.125`, and `benchmarks.time_table` printed the tables.
There were 12 EPYC VMs with 8 cores and 125 node processes each, 3 with the detectors, and one with both desks. Their speed on a reference loop differs by a factor of 2.
Each node is stopped whenever it has used more than an eighth of a core, with 2 ms of credit. The threats have 3.5 cps, appear from 300 to 510 s, and half of them stand in the busy districts.

- **The limit** of a source is the delay of the corroborated oracle, which knows every background rate and sees the same noise without the other sources, plus 1.09 s of transport.
  That is three mesh hops of 18 B, a decision of 86 B that the desk overhears, an acknowledgement and a notice of 18 B each, at 200 B/s and 35 ms a hop. Computing is free in it.
- **The phases** come from `gammamesh node --trace`. *Counting* ends with the last second that the alarm uses, so it includes the seconds that a lagging engine passed without a decision.
  Then the leader appends that second (*mesh*), appends the decision (*scoring*) and applies it (*commit*), the desk receives it (*report*), and a client of its event stream does (*desk*).
- A missed source counts as "never". The run ends 150 to 360 s after a source appears.

## The first table: commit 730aeedf, seed 5350100, 2% loss, no fault

Time to alarm in seconds: 200 sources, of which 166 were found.

|  | p50 | p90 | p99 | Last | Least |
| --- | --- | --- | --- | --- | --- |
| **Appearance to the desk's client** | 61 | never | never | never |  |
| **Limit**: oracle and least transport | 27 | 72 | 203 | never |  |
| Each source's ratio to its limit | 2.01 | never | never | never |  |
| counting, of the found | 47 | 125 | 239 | 253 |  |
| the oracle's, of the same | 24 | 65 | 117 | 123 |  |
| mesh | 0.81 | 0.87 | 1.34 | 1.37 | 0.38 |
| scoring | 0.71 | 1.37 | 58 | 65 | 0.00 |
| commit | 1.27 | 2.54 | 3.77 | 8.34 | 0.59 |
| report | 1.13 | 2.48 | 5.30 | 10 | 0.12 |
| desk | 0.02 | 0.08 | 0.25 | 0.27 | 0.00 |
| **Transport**, these five | 4.02 | 6.96 | 64 | 71 | 1.09 |

Transport of all 4,399 decisions, in seconds.

|  | p50 | p90 | p99 | Last | Least |
| --- | --- | --- | --- | --- | --- |
| mesh | 0.81 | 0.86 | 2.14 | 3.23 | 0.38 |
| scoring | 0.26 | 0.92 | 40 | 321 | 0.00 |
| commit | 1.09 | 2.07 | 3.72 | 8.34 | 0.59 |
| report | 0.82 | 1.63 | 3.59 | 10 | 0.12 |
| desk | 0.02 | 0.07 | 0.16 | 0.38 | 0.00 |
| **Transport**, these five | 3.05 | 5.14 | 43 | 325 | 1.09 |

Seconds from the end of a second until that share of the regions had passed a stage, as the median over the seconds; then over all region-seconds.

|  | Half | 90% | 99% | Last | All: p50 | All: p90 | All: p99 | All: Last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| appended | 0.81 | 0.92 | 182 | never | 0.81 | 0.91 | never | never |
| scored | 0.89 | 114 | never | never | 0.89 | 125 | never | never |
| committed | 1.50 | 2.53 | 187 | never | 1.50 | 2.54 | never | never |
| finished | 1.65 | 114 | never | never | 1.63 | 125 | never | never |

Percent of the time in which a node's resources were busy. It has 0.125 cores.

|  | Mean | p50 | p90 | p99 | Last |
| --- | --- | --- | --- | --- | --- |
| Leaders: engine | 32 | 25 | 72 | 83 | 86 |
| Leaders: other CPU | 11 | 11 | 12 | 13 | 13 |
| Leaders: all CPU | 43 | 36 | 82 | 93 | 95 |
| Leaders: radio | 55 | 55 | 64 | 74 | 87 |
| Leaders: disk | 1.05 | 1.04 | 1.47 | 1.85 | 2.13 |
| Followers: engine | 19 | 12 | 49 | 70 | 82 |
| Followers: other CPU | 10 | 10 | 11 | 12 | 13 |
| Followers: all CPU | 29 | 22 | 58 | 78 | 92 |
| Followers: radio | 64 | 64 | 79 | 88 | 93 |
| Followers: disk | 0.67 | 0.63 | 1.02 | 1.35 | 1.56 |

Percent of the leaders' time, by what their oldest unfinished second waited for.

| Regions | computing | disk | sending | followers | mesh | counting |
| --- | --- | --- | --- | --- | --- | --- |
| The fastest 90% | 36 | 0.97 | 26 | 15 | 21 | 1.90 |
| The others | 76 | 0.42 | 11 | 5.88 | 6.69 | 0.70 |

The last alarms.

| Region: source | Oracle | Counting | Transport | Longest phase | Disturbed | Leader's engine, % | Its CPU, % | Its radio, % | Busiest radio, % | Unlogged, s | Leaders | Host's slowness | Strongest traffic, cps |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 318: (4977, 4453) from 2108 | 14 | never | never |  | yes | 53 | 62 | 46 | 46 | 329 | 1 | 0.80 | 141 |
| 186: (6256, 4121) from 2244 | 29 | never | never |  | yes | 64 | 73 | 42 | 45 | 176 | 1 | 1.14 | 141 |
| 264: (1417, 5219) from 2203 | 36 | never | never |  | yes | 77 | 85 | 56 | 69 | 288 | 1 | 1.04 | 133 |
| 294: (1645, 6307) from 2279 | 21 | never | never |  | no | 24 | 35 | 56 | 69 | 8 | 1 | 1.08 | 0 |
| 249: (8551, 2933) from 2160 | 56 | never | never |  | yes | 56 | 67 | 58 | 64 | 27 | 1 | 1.14 | 1558 |
| 186: (6379, 4320) from 2210 | 30 | never | never |  | yes | 65 | 74 | 43 | 47 | 176 | 1 | 1.14 | 141 |
| 466: (6182, 7500) from 2172 | never | never | never |  | yes | 70 | 78 | 59 | 74 | 380 | 1 | 0.80 | 145 |
| 190: (6525, 1249) from 2181 | 36 | never | never |  | yes | 74 | 82 | 51 | 51 | 244 | 1 | 1.04 | 3277 |
| 384: (937, 7920) from 2123 | 202 | never | never |  | yes | 35 | 46 | 50 | 73 | 22 | 1 | 0.65 | 35 |
| 179: (6398, 1466) from 2255 | 69 | never | never |  | yes | 85 | 94 | 76 | 85 | 42 | 1 | 1.04 | 94 |
| 122: (4857, 148) from 2281 | 9.00 | never | never |  | yes | 51 | 62 | 64 | 81 | 9 | 1 | 0.69 | 51 |
| 449: (5246, 7176) from 2275 | 6.00 | never | never |  | yes | 54 | 61 | 42 | 51 | 200 | 1 | 1.08 | 120 |

The alarms with the longest transport.

| Region: source | Oracle | Counting | Transport | Longest phase | Disturbed | Leader's engine, % | Its CPU, % | Its radio, % | Busiest radio, % | Unlogged, s | Leaders | Host's slowness | Strongest traffic, cps |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 58: (2244, 1255) from 2250 | 13 | 152 | 71 | scoring | yes | 79 | 90 | 54 | 61 | 64 | 1 | 0.65 | 85 |
| 147: (5184, 1809) from 2205 | 12 | 118 | 64 | scoring | yes | 82 | 91 | 55 | 57 | 61 | 1 | 1.01 | 34 |
| 177: (6049, 3674) from 2235 | 8.00 | 152 | 51 | scoring | yes | 79 | 89 | 55 | 78 | 56 | 1 | 1.01 | 151 |
| 127: (4726, 649) from 2257 | 59 | 64 | 46 | scoring | no | 65 | 74 | 43 | 55 | 47 | 1 | 1.14 | 147 |
| 242: (8467, 209) from 2197 | 8.00 | 125 | 34 | scoring | no | 88 | 96 | 52 | 52 | 31 | 1 | 1.04 | 38 |
| 314: (4805, 4906) from 2290 | 10 | 103 | 33 | scoring | yes | 87 | 96 | 82 | 82 | 33 | 1 | 0.65 | 68 |
| 490: (6924, 8276) from 2217 | 8.00 | 119 | 31 | scoring | no | 86 | 96 | 60 | 66 | 30 | 1 | 0.65 | 20 |
| 459: (6614, 6550) from 2148 | 56 | 239 | 26 | scoring | yes | 71 | 81 | 57 | 76 | 31 | 1 | 1.02 | 142 |
| 296: (2570, 6325) from 2216 | 37 | 173 | 20 | report | yes | 75 | 85 | 62 | 63 | 60 | 1 | 1.02 | 31 |
| 115: (3462, 4225) from 2226 | 13 | 54 | 10 | report | no | 81 | 92 | 68 | 68 | 105 | 1 | 0.80 | 4 |
| 115: (3641, 4170) from 2133 | 72 | 147 | 10 | report | no | 69 | 80 | 65 | 68 | 105 | 1 | 0.80 | 71 |
| 325: (5441, 5422) from 2279 | 28 | 70 | 9.27 | report | yes | 86 | 97 | 84 | 95 | 16 | 1 | 0.65 | 0 |

**Why the last were last:** more work, not a slower machine or a fault. Nearly all had cargo, patients or a hotspot nearby, and a leader whose engine had fallen behind for good
([the cause](scoring-backlog.md)). Leaders in the slowest tenth of the regions computed for 76% of the time. The protocol took 11% of a node's CPU and the disk 1%.
