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

## The second table: commit 296da2d8, seed 5350300, 2% loss, no fault

This run lasted 600 s, so its threats appear from 300 to 450 s. Twenty consoles polled the second desk. The node hosts were 49 to 57% busy.

Time to alarm in seconds: 200 sources, of which 179 were found.

|  | p50 | p90 | p99 | Last | Least |
| --- | --- | --- | --- | --- | --- |
| **Appearance to the desk's client** | 46 | never | never | never |  |
| **Limit**: oracle and least transport | 28 | 61 | 140 | never |  |
| Ratio to its limit: 130 alone | 1.40 | 2.99 | never | never |  |
| The same: 69 beside traffic | 2.61 | never | never | never |  |
| counting, of the found | 39 | 93 | 211 | 221 |  |
| the oracle's, of the same | 25 | 55 | 139 | never |  |
| mesh | 0.82 | 1.34 | 1.49 | 1.82 | 0.38 |
| scoring | 0.74 | 1.33 | 1.96 | 2.02 | 0.00 |
| commit | 1.29 | 2.59 | 3.86 | 4.07 | 0.59 |
| report | 0.58 | 0.92 | 2.37 | 3.09 | 0.12 |
| desk | 0.02 | 0.03 | 0.05 | 0.07 | 0.00 |
| **Transport**, these five | 3.51 | 4.88 | 7.20 | 8.46 | 1.09 |

Transport of all 5,210 decisions, in seconds.

|  | p50 | p90 | p99 | Last | Least |
| --- | --- | --- | --- | --- | --- |
| mesh | 0.82 | 0.89 | 1.40 | 2.23 | 0.38 |
| scoring | 0.37 | 1.07 | 1.59 | 15 | 0.00 |
| commit | 1.16 | 2.15 | 3.83 | 6.10 | 0.59 |
| report | 0.54 | 0.96 | 2.33 | 5.39 | 0.12 |
| desk | 0.02 | 0.03 | 0.05 | 0.26 | 0.00 |
| **Transport**, these five | 2.97 | 4.56 | 6.91 | 20 | 1.09 |

Seconds from the end of a second until that share of the regions had passed a stage, as the median over the seconds; then over all region-seconds.

|  | Half | 90% | 99% | Last | All: p50 | All: p90 | All: p99 | All: Last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| appended | 0.82 | 0.90 | 1.49 | 2.19 | 0.82 | 0.89 | 1.52 | 9.81 |
| scored | 0.88 | 4.54 | 15 | never | 0.88 | 4.46 | 17 | never |
| committed | 1.50 | 2.29 | 3.43 | 6.18 | 1.50 | 2.29 | 3.50 | 21 |
| finished | 1.55 | 4.55 | 15 | never | 1.55 | 4.48 | 17 | never |

Percent of the time in which a node's resources were busy. It has 0.125 cores.

|  | Mean | p50 | p90 | p99 | Last |
| --- | --- | --- | --- | --- | --- |
| Leaders: engine | 27 | 19 | 68 | 77 | 78 |
| Leaders: other CPU | 12 | 12 | 13 | 14 | 15 |
| Leaders: all CPU | 39 | 30 | 80 | 89 | 90 |
| Leaders: radio | 51 | 50 | 57 | 64 | 74 |
| Leaders: disk | 1.10 | 1.02 | 1.69 | 2.42 | 2.81 |
| Followers: engine | 13 | 7.51 | 34 | 62 | 65 |
| Followers: other CPU | 11 | 11 | 12 | 13 | 14 |
| Followers: all CPU | 24 | 18 | 45 | 73 | 77 |
| Followers: radio | 63 | 61 | 78 | 87 | 93 |
| Followers: disk | 0.61 | 0.53 | 1.05 | 1.40 | 2.11 |

Percent of the leaders' time, by what their oldest unfinished second waited for.

| Regions | computing | disk | sending | followers | mesh | counting |
| --- | --- | --- | --- | --- | --- | --- |
| The fastest 90% | 26 | 1.17 | 28 | 19 | 25 | 0.94 |
| The others | 88 | 0.39 | 6.61 | 2.72 | 1.94 | 0.05 |

The last alarms.

| Region: source | Oracle | Counting | Transport | Longest phase | Disturbed | Leader's engine, % | Its CPU, % | Its radio, % | Busiest radio, % | Unlogged, s | Leaders | Host's slowness | Strongest traffic, cps |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 115: (4398, 1718) from 2212 | 32 | never | never |  | yes | 59 | 73 | 55 | 88 | 7 | 1 | 1.71 | 1938 |
| 115: (4220, 1871) from 2159 | 10 | never | never |  | yes | 56 | 70 | 57 | 88 | 7 | 1 | 1.71 | 1938 |
| 180: (6228, 1663) from 2250 | 33 | never | never |  | yes | 73 | 86 | 66 | 87 | 90 | 1 | 1.77 | 95 |
| 266: (1747, 5048) from 2183 | 40 | never | never |  | yes | 74 | 86 | 77 | 86 | 15 | 1 | 1.75 | 324 |
| 17: (316, 3730) from 2188 | 100 | never | never |  | yes | 75 | 87 | 62 | 81 | 72 | 1 | 1.77 | 1125 |
| 478: (7203, 7295) from 2130 | 102 | never | never |  | yes | 29 | 41 | 57 | 69 | 53 | 1 | 0.89 | 17 |
| 269: (2120, 4865) from 2186 | 52 | never | never |  | yes | 72 | 84 | 65 | 87 | 26 | 1 | 1.70 | 324 |
| 24: (404, 3864) from 2225 | 20 | never | never |  | yes | 64 | 74 | 52 | 87 | 72 | 1 | 0.89 | 1125 |
| 195: (6724, 3364) from 2208 | 60 | never | never |  | no | 77 | 87 | 51 | 77 | 7 | 1 | 1.00 | 11 |
| 459: (6163, 6783) from 2207 | 40 | never | never |  | yes | 70 | 82 | 65 | 81 | 8 | 1 | 1.08 | 42 |
| 233: (7687, 3712) from 2233 | 20 | never | never |  | yes | 29 | 40 | 49 | 72 | 6 | 1 | 1.12 | 64 |
| 445: (5037, 8701) from 2104 | 164 | never | never |  | no | 25 | 35 | 49 | 58 | 8 | 1 | 0.92 | 0 |

The alarms with the longest transport.

| Region: source | Oracle | Counting | Transport | Longest phase | Disturbed | Leader's engine, % | Its CPU, % | Its radio, % | Busiest radio, % | Unlogged, s | Leaders | Host's slowness | Strongest traffic, cps |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 159: (5439, 2217) from 2222 | 21 | 121 | 8.46 | commit | yes | 81 | 91 | 62 | 87 | 85 | 1 | 1.12 | 88 |
| 353: (7774, 4749) from 2145 | 51 | 64 | 7.20 | commit | yes | 61 | 73 | 54 | 69 | 19 | 1 | 0.92 | 23 |
| 459: (6045, 6928) from 2202 | 36 | 82 | 6.86 | commit | yes | 80 | 90 | 64 | 82 | 7 | 1 | 1.08 | 33 |
| 200: (6955, 883) from 2113 | 7.00 | 59 | 6.24 | commit | yes | 48 | 61 | 65 | 70 | 7 | 1 | 1.71 | 28 |
| 33: (1318, 340) from 2198 | 5.00 | 12 | 6.20 | commit | no | 64 | 77 | 64 | 71 | 81 | 1 | 1.79 | 95 |
| 295: (2625, 5938) from 2238 | 25 | 27 | 6.05 | scoring | no | 47 | 63 | 69 | 82 | 7 | 1 | 1.79 | 53 |
| 269: (1978, 5138) from 2153 | 18 | 57 | 5.88 | commit | yes | 79 | 92 | 70 | 84 | 8 | 1 | 1.70 | 324 |
| 474: (7037, 8260) from 2102 | 73 | 112 | 5.75 | commit | yes | 77 | 89 | 64 | 83 | 6 | 1 | 0.89 | 3748 |
| 19: (482, 1843) from 2246 | 12 | 134 | 5.73 | commit | yes | 76 | 88 | 56 | 84 | 65 | 1 | 1.75 | 472 |
| 20: (534, 2168) from 2247 | 27 | 31 | 5.67 | commit | yes | 73 | 87 | 64 | 83 | 30 | 1 | 0.89 | 7 |
| 39: (1290, 2478) from 2238 | 32 | 40 | 5.58 | report | no | 18 | 29 | 55 | 81 | 8 | 1 | 0.89 | 9 |
| 12: (218, 1847) from 2150 | 28 | 185 | 5.35 | commit | yes | 75 | 86 | 57 | 72 | 35 | 1 | 0.92 | 472 |

The last regions.

| Region | Mean delay, s | Leader's engine, % | Its CPU, % | Its radio, % | Busiest radio, % | Unlogged, s | Leaders | Host's slowness | Strongest traffic, cps |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 103 | 93 | 34 | 43 | 53 | 70 | 24 | 3 | 1.79 | 0 |
| 24 | 25 | 68 | 79 | 54 | 87 | 72 | 1 | 0.89 | 1125 |
| 458 | 16 | 73 | 84 | 55 | 76 | 10 | 1 | 1.75 | 47 |
| 19 | 14 | 78 | 89 | 55 | 86 | 65 | 1 | 1.75 | 472 |
| 100 | 12 | 68 | 81 | 51 | 75 | 7 | 1 | 1.71 | 150 |
| 266 | 12 | 74 | 86 | 73 | 87 | 15 | 1 | 1.75 | 324 |
| 196 | 12 | 67 | 81 | 54 | 84 | 8 | 1 | 1.71 | 142 |
| 17 | 11 | 77 | 89 | 62 | 80 | 72 | 1 | 1.77 | 1125 |
| 459 | 10 | 74 | 85 | 64 | 83 | 8 | 1 | 1.08 | 42 |
| 105 | 10 | 77 | 89 | 59 | 79 | 34 | 1 | 0.89 | 150 |
| 466 | 10 | 67 | 80 | 57 | 71 | 10 | 1 | 1.71 | 27 |
| 180 | 8.24 | 76 | 88 | 64 | 89 | 90 | 1 | 1.77 | 106 |

No decision was wrong, and 160 of the 200 threats alarmed within 90 s (74 to 85%). A node's mean load was 106 to 117 B/s at the median and 192 B/s at most, and a reading cost 33.2 B.
An incident's update reached the consoles in 124 ms at p50 and 485 ms at p99, against a target of 250 ms. The nodes scored 912 readings per CPU-second.

**What stands in the way** of twice the limit, in the order of its cost:

1. **Counting beside traffic.** A threat that is alone takes 1.4 times its limit at the median, and one beside traffic 2.6 times. Ten of the twelve listed misses were beside traffic. Their leaders were busy but mostly current,
   so I attribute them to the statistics and to the searches that a backlog shortens. I did not separate the two; `benchmarks.slow_scoring --core-share 100` on those regions would. This limit ignores the traffic, so it is too low there.
2. **The engine's CPU in the busiest tenth of the regions**, whose leaders compute 88% of the time. The cost is spread over the scene, the paths and the classifier, with no function above 12%.
3. **Transport**, 3.5 s against 1.1 s. Nearly every second waits for the append deadline of 0.8 s. A decision then crosses the air twice, and its review takes 0.7 s on this CPU.

The protocol's CPU (12% of a node) and the disk (1%) are not worth tuning for this metric. 
Region 103 had no traffic, but went through 20 terms and stopped scoring for good. Alone, it shows steps of up to 0.4 CPU-s in the removal test's mixture fit, which had no pause point. On a slow host that probably
deposed each leader in turn. The fit now pauses between its components; no run at full size has confirmed that.

## Faults at full size

The same load, with `benchmarks.multi_machine_history` recording about 50 concurrent readers, and a packet capture on every machine for the last 5 to 6 minutes. One run each. A power loss drops unsynced writes.

- In run 1, three faults came 90 s apart, each on a sixth of the hosts: a power loss, a partition, and empty disks. Catch-up took so long that they overlapped in a region.
- In the other runs, each region lost exactly one replica for about 35 s, at once: half by a power loss of a sixth of the hosts, a quarter by a partition, and a quarter by a power loss with an empty disk.
  The runs at 10% loss also had a +60% front, which the checker's test of a source's detectability ignores.

| | 1: 730aeedf, 2% loss | 2: d71935f1, 2% | 3: d71935f1, 10% |
|---|---|---|---|
| Seed | 5350100 | 5350200 | 5350200 |
| Acknowledged readings; lost | 29.5 M; 0 | 32.6 M; 0 | 27.1 M; 0 |
| Statuses; stale, or `clear` without a majority or over a source | 1.48 M; 0 | 1.54 M; 0 | 1.31 M; 0 |
| Regions with unacknowledged readings at the end | 208 | 15 | 425 |
| Threats found of 200; false alarms; sources with two ids | 162; 1; 2 | 183; 0; 1 | 82; 3; 1 |
| Most regions at once with `no_quorum`, in samples 20 to 30 s apart | 170 | 102 | 480 |
| Caught up after the power loss: p50; over 300 s, of 250 | 197 s; 29 | 93 s; 2 | 235 s; 68 |
| Caught up from an empty disk: over 300 s, or not by the end | 176 of 250 | 10 of 125 | 99 of 125 |
| Missed deadlines of all kinds | 377 | 16 | 296 |
| Busiest node's mean, B/s | 187 (4 of the 12 hosts read) | 189 | 196 |
| Bytes a reading | | 34.3 | 42.4 |

- **A replica's return cost the quorum, not its loss.** In run 2, 7 regions had no quorum during the outage, and 102 a minute after it. Catch-up filled the leaders' radios.
  No test had shown that, because they bring back one node beside healthy neighbors, without traffic.
- The highest minute of any station in runs 2 and 3 was 202 B/s, within the one frame that may have begun before the window. One host of run 3 **failed** the capture's test, with 244 B/s in 10 s
  against 225.5. The emulator sends a frame when it has arrived, so a stalled VM can bunch frames; I did not confirm that cause.
- Run 3 crashed the engine in two regions, where a departure's window was empty. That is fixed.
- In run 2 the checker also flagged two regions that were `clear` after half of their covered cells had become slow. One repeats without a radio, after an obstruction, so it is probably a learned yard. The checker's rule predates the traffic.
- A node loaded one kernel only at its first use, which stalled it for 2.5 s. The warm-up's test had exempted every kernel that another kernel calls.

### After catch-up was made to yield

Runs 2 and 3 were repeated at commit 5ddac034, on the seed and duration of the second table. **Their histories were not checked**, so these figures come only from the desk's statuses and the capture.

| | 2% loss | 10% loss and a storm |
|---|---|---|
| Most regions at once with `no_quorum`, in samples 30 s apart (before) | 19 (102) | 219 (480) |
| The same, about 270 s after the return | 2 | 132 |
| Busiest node's mean; highest minute of any station, B/s | 187; 201 | 195; 202 |
| Bytes a reading | 35.5 | 42.9 |
| Engine faults | 0 | 0 |

At 2% loss one host **failed** the capture's test narrowly, with 226.3 B/s in 10 s against 225.5. At 10% loss, a node down in every region at once is still too much: the surviving nodes' radios stay full.

## The questions for the runs of 0.5.0

The last two fault runs were never checked against the promises, and one machine cannot hold 1,500 slow nodes. So separate machines must answer:

1. With one replica of every region lost at once (a power loss, a partition or an empty disk), does the recorded history keep every promise and deadline, and how much later is each alarm than on the same counts without faults?
2. Does a desk serve 20 consoles and 200 phones within 250 ms under the real decisions of 50,000 detectors?
3. Do delay, bytes and CPU for each region agree within 20% at 2,000, 50,000 and 200,000 detectors?
4. At 10% loss in a storm, do the regions now keep their quorum when one replica of each returns?

## The third table: commit 38667471, seed 5750400, 2% loss, no fault

It lasted 660 s. Twenty consoles and 200 phones polled the second desk. The node hosts were 40 to 59% busy.

Time to alarm in seconds: 200 sources, of which 186 were found.

|  | p50 | p90 | p99 | Last | Least |
| --- | --- | --- | --- | --- | --- |
| **Appearance to the desk's client** | 41 | 121 | never | never |  |
| **Limit**: oracle and least transport | 26 | 64 | 105 | 117 |  |
| Ratio to its limit: 120 alone | 1.31 | 2.91 | never | never |  |
| The same: 80 beside traffic | 2.01 | never | never | never |  |
| counting, of the found | 36 | 94 | 213 | 276 |  |
| the oracle's, of the same | 24 | 63 | 104 | 116 |  |
| mesh | 0.82 | 0.90 | 1.43 | 1.76 | 0.38 |
| scoring | 0.72 | 1.32 | 1.67 | 1.73 | 0.00 |
| commit | 1.28 | 2.36 | 5.67 | 5.72 | 0.59 |
| report | 0.54 | 0.93 | 2.32 | 2.80 | 0.12 |
| desk | 0.01 | 0.03 | 0.06 | 0.06 | 0.00 |
| **Transport**, these five | 3.49 | 4.92 | 8.51 | 8.63 | 1.09 |

Transport of all 6,783 decisions, in seconds.

|  | p50 | p90 | p99 | Last | Least |
| --- | --- | --- | --- | --- | --- |
| mesh | 0.81 | 0.86 | 1.37 | 2.82 | 0.38 |
| scoring | 0.35 | 1.01 | 1.51 | 1.94 | 0.00 |
| commit | 1.13 | 2.00 | 3.54 | 8.55 | 0.59 |
| report | 0.52 | 0.90 | 2.31 | 5.66 | 0.12 |
| desk | 0.01 | 0.03 | 0.06 | 0.38 | 0.00 |
| **Transport**, these five | 2.94 | 4.45 | 6.57 | 15 | 1.09 |

Seconds from the end of a second until that share of the regions had passed a stage, as the median over the seconds; then over all region-seconds.

|  | Half | 90% | 99% | Last | All: p50 | All: p90 | All: p99 | All: Last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| appended | 0.81 | 0.84 | 1.36 | 1.82 | 0.81 | 0.84 | 1.38 | 5.81 |
| scored | 0.88 | 2.06 | 7.57 | 16 | 0.86 | 1.93 | 8.36 | 38 |
| committed | 1.46 | 2.15 | 3.21 | 4.86 | 1.46 | 2.17 | 3.26 | 14 |
| finished | 1.49 | 2.59 | 7.57 | 16 | 1.49 | 2.58 | 8.38 | 38 |

Percent of the time in which a node's resources were busy. It has 0.125 cores.

|  | Mean | p50 | p90 | p99 | Last |
| --- | --- | --- | --- | --- | --- |
| Leaders: engine | 23 | 16 | 57 | 76 | 78 |
| Leaders: other CPU | 12 | 12 | 14 | 14 | 15 |
| Leaders: all CPU | 35 | 28 | 69 | 89 | 90 |
| Leaders: radio | 48 | 47 | 55 | 66 | 89 |
| Leaders: disk | 1.13 | 1.07 | 1.73 | 2.30 | 2.89 |
| Followers: engine | 11 | 7.07 | 26 | 50 | 62 |
| Followers: other CPU | 11 | 10 | 12 | 13 | 16 |
| Followers: all CPU | 22 | 18 | 37 | 64 | 76 |
| Followers: radio | 62 | 60 | 80 | 89 | 94 |
| Followers: disk | 0.58 | 0.52 | 0.90 | 1.35 | 1.90 |

Percent of the leaders' time, by what their oldest unfinished second waited for.

| Regions | computing | disk | sending | followers | mesh | counting |
| --- | --- | --- | --- | --- | --- | --- |
| The fastest 90% | 20 | 1.10 | 27 | 21 | 30 | 0.00 |
| The others | 77 | 0.50 | 11 | 6.44 | 5.18 | 0.00 |

The last alarms.

| Region: source | Oracle | Counting | Transport | Longest phase | Disturbed | Leader's engine, % | Its CPU, % | Its radio, % | Busiest radio, % | Unlogged, s | Leaders | Host's slowness | Strongest traffic, cps |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 130: (4325, 3914) from 2119 | 30 | never | never |  | yes | 73 | 85 | 67 | 93 | 8 | 1 | 1.00 | 141 |
| 27: (863, 2092) from 2274 | 18 | never | never |  | yes | 79 | 91 | 62 | 91 | 52 | 1 | 1.00 | 2371 |
| 15: (748, 1675) from 2122 | 73 | never | never |  | yes | 69 | 82 | 48 | 90 | 7 | 1 | 1.06 | 128 |
| 26: (1000, 1997) from 2115 | 59 | never | never |  | yes | 77 | 90 | 56 | 91 | 75 | 1 | 1.06 | 2371 |
| 389: (1219, 7737) from 2249 | 42 | never | never |  | no | 59 | 73 | 49 | 71 | 6 | 1 | 1.07 | 85 |
| 401: (2142, 7579) from 2145 | 21 | never | never |  | yes | 78 | 90 | 60 | 87 | 8 | 1 | 0.65 | 42 |
| 11: (503, 395) from 2115 | 27 | never | never |  | yes | 68 | 81 | 58 | 78 | 14 | 1 | 0.55 | 869 |
| 26: (1020, 1833) from 2236 | 52 | never | never |  | yes | 75 | 88 | 56 | 90 | 75 | 1 | 1.06 | 2371 |
| 26: (855, 1903) from 2185 | 33 | never | never |  | yes | 76 | 89 | 56 | 90 | 75 | 1 | 1.06 | 2371 |
| 142: (4671, 4201) from 2221 | 19 | never | never |  | yes | 72 | 86 | 88 | 91 | 13 | 1 | 1.02 | 132 |
| 138: (4699, 2661) from 2272 | 39 | never | never |  | yes | 77 | 90 | 61 | 89 | 8 | 1 | 1.00 | 14 |
| 90: (3301, 915) from 2183 | 116 | never | never |  | no | 34 | 46 | 47 | 63 | 25 | 1 | 1.00 | 0 |

The last regions.

| Region | Mean delay, s | Leader's engine, % | Its CPU, % | Its radio, % | Busiest radio, % | Unlogged, s | Leaders | Host's slowness | Strongest traffic, cps |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 354 | 7.70 | 77 | 89 | 63 | 75 | 9 | 1 | 0.55 | 108 |
| 26 | 6.73 | 77 | 90 | 56 | 91 | 75 | 1 | 1.06 | 2371 |
| 27 | 5.97 | 78 | 90 | 66 | 90 | 52 | 1 | 1.00 | 2371 |
| 223 | 5.76 | 60 | 74 | 58 | 78 | 9 | 1 | 1.07 | 20 |
| 142 | 5.60 | 69 | 82 | 89 | 92 | 15 | 1 | 1.02 | 132 |
| 11 | 5.46 | 67 | 80 | 58 | 78 | 14 | 1 | 0.55 | 869 |
| 1 | 5.40 | 66 | 79 | 55 | 73 | 14 | 1 | 1.07 | 737 |
| 318 | 4.86 | 63 | 77 | 58 | 89 | 53 | 1 | 1.24 | 56 |
| 119 | 4.78 | 77 | 91 | 54 | 84 | 7 | 1 | 1.24 | 40 |
| 12 | 4.68 | 76 | 88 | 63 | 86 | 17 | 1 | 1.00 | 869 |
| 39 | 4.19 | 77 | 88 | 55 | 83 | 11 | 1 | 0.65 | 107 |
| 238 | 4.02 | 63 | 77 | 59 | 77 | 7 | 1 | 1.07 | 55 |

No decision was wrong. No region lagged for good: the slowest one's mean delay is 7.7 s, against 93 s in the second table. The nodes scored 1,010 readings per CPU-second.

**What stands in the way** of twice the limit:

1. **Counting beside traffic.** The median is now 1.6 times its limit, and the p90 1.9 times. The p99 is infinite, because 14 threats were missed. Of the 12 listed, 10 were beside traffic, and 11 had a leader with over 70% of its CPU share in use.
   I again did not separate the statistics from the searches that a busy leader shortens. With 8 replicas sharing a whole core, so that a busy one can borrow, another seed still missed 11 of 200, which points at the statistics.
2. **Transport** is 3.5 s against 1.1 s, as before. It is 9% of the median delay.
3. **The radio in the busiest regions.** Where a threat was missed, the busiest node mostly sent for about 90% of the time. That is also what makes a catch-up slow there.

The last work on the engine's and the protocol's CPU moved a region's cost here from 101 to 98 ms a second, on different seeds and hosts. Busy leaders probably spend what is saved on reruns, which were half of their profile before.

## Faults, checked

Each region lost one replica for 35 s, as above. Each column is one run, and the first two have a twin without faults on the same counts.

| | 4041f5fa, 2% loss | 38667471, 2% loss | 10% loss and a storm, with the changes of 972a9d09 |
|---|---|---|---|
| Seed | 5750100 | 5750400 | 5750300 |
| Acknowledged readings; lost | 32.7 M; 0 | 32.7 M; 0 | 32.0 M; 0 |
| Regions with unacknowledged readings at the end | 0 | 0 | 153 |
| Threats found, and in the twin | 188; 184 | 185; 186 | 102 |
| An alarm's delay against the twin, p50 / p90 / p99 (s) | 1.6 / 18 / 140 | 1.2 / 12 / 52 | |
| Most regions at once with `no_quorum`, in samples 10 s apart | 22 | 9 | 158 |
| Caught up after over 300 s: power loss, of 250; empty disk, of 125 | 5; 10 | 0; 3 | 26; 89 |
| False alarms; sources with two ids; other violations of safety | 0; 0; 1 | 0; 0; 0 | 2; 1; 5 |

- **Most missed deadlines of the first run were late news.** By the nodes' traces, every replica had its log back within 155 s of a power loss. But the leader's health report waited behind the snapshot for up to 200 s. It is now urgent.
- **`clear` with a covered share of 0**, for 5 s in one region of the first run: a new leader reported its health before its engine had finished a second. The desk now keeps the decision's coverage then.
  I inferred the empty report from the code, since the history does not record a report's coverage.
- **A second id** in the first run's twin, from a past source on top of a standing one, in 4 of 70 past sources of that pair. The last pair had none for an undisturbed threat.
- **The storm run** found [a checkpoint with overwritten readings](bug-checkpoint-keeps-overwritten-readings.md), and an `IndexError` in one region at a failover: the test of a source's end read a second that the engine had not scored yet.
  One of its false alarms had flat true counts, and is unexplained. The other was a ghost 310 m from a hotspot.
- **The checker is wrong in rain.** It subtracts the dry background, so it calls 59 missed threats of the storm run "detectable". It also takes a learned yard for lost coverage, as in the earlier run 2. Neither rule is changed.
- No transmitter exceeded its budget in these five runs.
- **Return to `clear` is slow after a fault.** Of 149 regions that were `clear`, 7 were 30 s later, and 18 after 330 s, against 58 in the twin. Nearly all others said `gathering_evidence`. I did not trace it.
- The threat-by-threat difference has no control: two runs without faults on the same counts would also differ, as the 16 earlier alarms suggest.

The three sizes are in [docs/scale.md](../docs/scale.md), and the desk's limits in [desk-at-scale.md](desk-at-scale.md).

## The questions for the storm

The storm of 0.5.0 has no table, and nine regions on one machine lack the busiest of 500 districts, which set the p99. So separate machines must answer, before and after the work on the radio and the engine's CPU:

1. At 10% loss, in rain, with one replica of every region away for 35 s, which phase and which resource make the last alarms last?
2. How much of that does the work remove, on the same counts, and what does it change without faults?

## The storm: 0.5.0 (8e54bb63), seed 6890100

The method is as above, with `--storm` and 10% loss. From second 360, the nodes of two hosts lost their power, those of a third also their disks, and a fourth was cut off, each for about 35 s.
The node hosts were 28 to 72% busy, and one had 25% of its time stolen. It is one run, and its history was not recorded. A power loss also drops the newest lines of a node's trace.

Time to alarm in seconds: 200 sources, of which 88 were found.

|  | p50 | p90 | p99 | Last | Least |
| --- | --- | --- | --- | --- | --- |
| **Appearance to the desk's client** | never | never | never | never |  |
| **Limit**: oracle and least transport | 37 | 110 | 248 | never |  |
| Ratio to its limit: 123 alone | never | never | never | never |  |
| The same: 75 beside traffic | never | never | never | never |  |
| counting, of the found | 36 | 87 | 216 | 216 |  |
| the oracle's, of the same | 24 | 62 | 112 | 112 |  |
| mesh | 0.81 | 1.84 | 6.81 | 6.81 | 0.38 |
| scoring | 0.96 | 2.03 | 5.94 | 5.94 | 0.00 |
| commit | 3.52 | 12 | 21 | 21 | 0.59 |
| report | 1.69 | 5.66 | 20 | 20 | 0.12 |
| desk | 0.01 | 0.02 | 0.04 | 0.04 | 0.00 |
| **Transport**, these five | 8.11 | 20 | 32 | 32 | 1.09 |

Transport of all 5,270 decisions, in seconds.

|  | p50 | p90 | p99 | Last | Least |
| --- | --- | --- | --- | --- | --- |
| mesh | 0.81 | 2.71 | 7.82 | 16 | 0.38 |
| scoring | 0.80 | 2.27 | 6.86 | 29 | 0.00 |
| commit | 3.71 | 9.04 | 17 | 33 | 0.59 |
| report | 1.64 | 4.60 | 13 | 43 | 0.12 |
| desk | 0.01 | 0.02 | 0.04 | 0.19 | 0.00 |
| **Transport**, these five | 7.89 | 16 | 28 | 55 | 1.09 |

Seconds from the end of a second until that share of the regions had passed a stage, as the median over the seconds; then over all region-seconds.

|  | Half | 90% | 99% | Last | All: p50 | All: p90 | All: p99 | All: Last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| appended | 0.82 | 3.07 | 9.80 | 18 | 0.82 | 3.82 | 51 | 69 |
| scored | 1.81 | 8.19 | 22 | 41 | 1.76 | 10 | 56 | never |
| committed | 4.14 | 12 | 21 | 31 | 4.63 | 13 | 51 | 69 |
| finished | 4.67 | 13 | 26 | 41 | 5.07 | 14 | 56 | never |

Percent of the time in which a node's resources were busy. It has 0.125 cores.

|  | Mean | p50 | p90 | p99 | Last |
| --- | --- | --- | --- | --- | --- |
| Leaders: engine | 39 | 40 | 58 | 72 | 81 |
| Leaders: other CPU | 11 | 11 | 11 | 12 | 13 |
| Leaders: all CPU | 50 | 51 | 69 | 83 | 91 |
| Leaders: radio | 91 | 91 | 95 | 97 | 99 |
| Leaders: disk | 1.19 | 1.13 | 1.69 | 2.56 | 3.66 |
| Followers: engine | 18 | 17 | 33 | 48 | 58 |
| Followers: other CPU | 10 | 10 | 11 | 13 | 14 |
| Followers: all CPU | 29 | 27 | 43 | 60 | 69 |
| Followers: radio | 77 | 81 | 90 | 94 | 106 |
| Followers: disk | 0.46 | 0.42 | 0.79 | 1.63 | 2.71 |

Percent of the leaders' time, by what their oldest unfinished second waited for.

| Regions | computing | disk | sending | followers | mesh | counting |
| --- | --- | --- | --- | --- | --- | --- |
| The fastest 90% | 50 | 0.68 | 44 | 4.18 | 1.56 | 0.13 |
| The others | 65 | 0.51 | 33 | 0.86 | 0.32 | 0.00 |

The last alarms.

| Region: source | Oracle | Counting | Transport | Longest phase | Disturbed | Leader's engine, % | Its CPU, % | Its radio, % | Busiest radio, % | Unlogged, s | Leaders | Host's slowness | Strongest traffic, cps |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 142: (4593, 4161) from 2121 | 44 | never | never |  | yes | 63 | 75 | 93 | 93 | 38 | 1 | 1.89 | 154 |
| 340: (6620, 5541) from 2181 | never | never | never |  | yes | 55 | 66 | 94 | 94 | 263 | 1 | 1.05 | 405 |
| 431: (4192, 7624) from 2101 | 27 | never | never |  | no | 57 | 68 | 88 | 88 | 20 | 1 | 0.93 | 85 |
| 493: (8124, 8492) from 2296 | 18 | never | never |  | no | 50 | 61 | 95 | 95 | 32 | 1 | 0.93 | 0 |
| 286: (2647, 5609) from 2172 | 112 | never | never |  | no | 27 | 38 | 97 | 97 | 22 | 1 | 1.89 | 0 |
| 40: (1493, 2266) from 2277 | 112 | never | never |  | yes | 56 | 66 | 93 | 93 | 30 | 1 | 0.94 | 166 |
| 269: (1315, 4972) from 2134 | 17 | never | never |  | yes | 56 | 66 | 94 | 94 | 46 | 1 | 0.94 | 52 |
| 268: (1248, 4557) from 2208 | 247 | never | never |  | yes | 55 | 66 | 94 | 94 | 85 | 1 | 1.89 | 52 |
| 9: (313, 3793) from 2198 | 128 | never | never |  | no | 16 | 27 | 97 | 95 | 37 | 2 | 1.89 | 0 |
| 156: (5440, 976) from 2172 | 14 | never | never |  | no | 36 | 47 | 92 | 92 | 17 | 1 | 1.84 | 28 |
| 324: (5339, 4954) from 2154 | 30 | never | never |  | no | 55 | 65 | 93 | 93 | 40 | 1 | 0.94 | 41 |
| 421: (3163, 8692) from 2176 | 98 | never | never |  | no | 22 | 32 | 88 | 88 | 16 | 1 | 1.05 | 0 |

At most 118 regions had `no_quorum` at once, in samples 30 s apart, and 54 still had when the counts ended. 17 incidents matched no source, by a checker that no longer excuses a departed stack. The consoles' p99 was 683 ms.

**Why the last ones were last.** Two things are far from their limits, and they are independent:

1. **The radio sets the transport.** Leaders sent for 91% of the time, so a commit took 3.5 s and a report 1.7 s at the median, against 0.59 and 0.12 s.
2. **The statistics, and not the radio or the CPU, miss the threats.** `benchmarks.replay_threats` scored the same counts with no loss, fault or limit on CPU, and found only 92 of the 200 (84 within 90 s), against 88 (75) live.
   100 threats were missed in both. The oracle, which knows the rain, finds 198. We had blamed these misses on the full radios. The replay runs only the regions within 100 m of each threat, so it lacks the reports of farther neighbors.

That oracle asks too much here. In a site's first shower, each detector's response to rain is known only to 20%, which is 3.6 cps at +60%, and a source that arrives during the rise cannot be told from it.
A linear bound with that prior, and with the rain's field known exactly, expects about 111 alarms within 90 s and 140 by the end. It requires z² of 49, and 5.5 nats from the detectors other than the strongest.
It is arithmetic on the true rates, and no simulation. The engine found 86 of the 119 threats whose bound was above 120, but only 5 of the 51 between 45 and 120, where its threshold rises with the onset's age.

A further question needs separate machines before the work ends: do the new messages hold on 1,500 slow nodes in that storm, without an exception or a stalled region? The run without faults also needs a twin at 0.5.0 on a fresh seed.

## After the work on the radio and the CPU: e9257d44

Each column is one run on its own 16 machines, whose speeds differ by up to a factor of 2. Both pairs have the same counts, and the same checker. The runs were not alternated or repeated, so small differences mean nothing.
No process logged an exception. **No history was recorded and no link was captured,** so lost readings and the 200 B/s limit were not checked. One shortcut of the scene was withdrawn after these runs, and its CPU time is unknown.

| | Storm: 0.5.0 | 658cb459 | e9257d44 | No fault, seed 6890200: 0.5.0 | e9257d44 | Target |
|---|---|---|---|---|---|---|
| Threats found; within 90 s, of 200 | 88; 75 | 100; 81 | 107; 87 | 184; 160 | 184; 166 | |
| The same in a replay without limits | 92; 84 | | 99; 88 | | 185; 164 | Within 5 points: met |
| Transport of first alarms, p50 / p99 (s) | 8.1 / 32 | 5.8 / 17 | 6.1 / 24 | 3.5 / 7.5 | 2.9 / 5.4 | 2.2 / 4: **missed** |
| A leader's mean radio load (B/s) | 182 | 168 | 170 | 96 | 86 | 140 in the storm: **missed** |
| Leaders' CPU share, p50 / p90 / p99 (%) | 51 / 69 / 83 | 32 / 70 / 85 | 29 / 66 / 86 | 24 / 71 / 90 | 20 / 41 / 86 | 50 at p99: **missed** |
| Node CPU for each second of a region (ms) | 125 | 100 | 91 | 93 | 76 | |
| Regions with `no_quorum`: at most; when the counts end | 118; 54 | 60; 7 | 40; 8 | 1; 0 | 1; 0 | |
| Incidents that match no source | 17 | 7 | 11 | 4 | 6 | |
| From a decision to 20 consoles, p50 / p99 (ms) | 153 / 683 | | 116 / 420 | 106 / 439 | 66 / 504 | 250 at p99: **missed** |
| The same to 200 phones | 52 / 438 | | 58 / 203 | 50 / 269 | 12 / 191 | 250: met |
| The larger desk's memory (MB) | 340 | | 472 | | 447 | |

The counts of `no_quorum` are from samples 30 s apart, after the first minute. Most incidents without a source are stacks of the calibration that left. My first comparison showed 0 such incidents at 0.5.0 against 6, but it had used each commit's own checker.

### The storm at e9257d44

Time to alarm in seconds: 200 sources, of which 107 were found.

|  | p50 | p90 | p99 | Last | Least |
| --- | --- | --- | --- | --- | --- |
| **Appearance to the desk's client** | 141 | never | never | never |  |
| **Limit**: oracle and least transport | 37 | 110 | 248 | never |  |
| Ratio to its limit: 123 alone | 3.02 | never | never | never |  |
| The same: 75 beside traffic | never | never | never | never |  |
| counting, of the found | 34 | 117 | 216 | 263 |  |
| the oracle's, of the same | 26 | 75 | 140 | never |  |
| mesh | 0.82 | 1.36 | 8.21 | 8.93 | 0.38 |
| scoring | 0.79 | 1.51 | 4.18 | 5.14 | 0.00 |
| commit | 2.91 | 5.96 | 16 | 20 | 0.59 |
| report | 1.14 | 3.60 | 9.01 | 9.65 | 0.12 |
| desk | 0.01 | 0.02 | 0.13 | 0.13 | 0.00 |
| **Transport**, these five | 6.06 | 12 | 24 | 25 | 1.09 |

Transport of all 6,094 decisions, in seconds.

|  | p50 | p90 | p99 | Last | Least |
| --- | --- | --- | --- | --- | --- |
| mesh | 0.82 | 1.80 | 6.83 | 14 | 0.38 |
| scoring | 0.43 | 1.22 | 3.12 | 19 | 0.00 |
| commit | 2.17 | 5.47 | 11 | 22 | 0.59 |
| report | 1.07 | 3.87 | 11 | 33 | 0.12 |
| desk | 0.01 | 0.02 | 0.06 | 0.33 | 0.00 |
| **Transport**, these five | 5.07 | 11 | 19 | 39 | 1.09 |

Seconds from the end of a second until that share of the regions had passed a stage, as the median over the seconds; then over all region-seconds.

|  | Half | 90% | 99% | Last | All: p50 | All: p90 | All: p99 | All: Last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| appended | 0.82 | 1.05 | 4.82 | 11 | 0.82 | 1.47 | 50 | 73 |
| scored | 0.98 | 3.18 | 11 | 23 | 0.99 | 4.45 | 53 | 94 |
| committed | 2.53 | 6.40 | 12 | 19 | 2.88 | 7.55 | 51 | 73 |
| finished | 2.62 | 6.91 | 14 | 24 | 2.95 | 8.15 | 53 | 94 |

Percent of the time in which a node's resources were busy. It has 0.125 cores.

|  | Mean | p50 | p90 | p99 | Last |
| --- | --- | --- | --- | --- | --- |
| Leaders: engine | 24 | 18 | 54 | 73 | 81 |
| Leaders: other CPU | 11 | 11 | 13 | 14 | 15 |
| Leaders: all CPU | 35 | 29 | 66 | 86 | 92 |
| Leaders: radio | 85 | 84 | 93 | 96 | 98 |
| Leaders: disk | 1.07 | 1.05 | 1.46 | 1.82 | 3.30 |
| Followers: engine | 11 | 6.97 | 25 | 51 | 67 |
| Followers: other CPU | 11 | 10 | 12 | 14 | 15 |
| Followers: all CPU | 22 | 17 | 37 | 63 | 78 |
| Followers: radio | 76 | 78 | 90 | 94 | 96 |
| Followers: disk | 0.44 | 0.39 | 0.72 | 1.04 | 1.24 |

Percent of the leaders' time, by what their oldest unfinished second waited for.

| Regions | computing | disk | sending | followers | mesh | counting |
| --- | --- | --- | --- | --- | --- | --- |
| The fastest 90% | 27 | 1.00 | 57 | 10 | 4.46 | 0.13 |
| The others | 52 | 0.70 | 43 | 3.00 | 0.96 | 0.05 |

The last alarms.

| Region: source | Oracle | Counting | Transport | Longest phase | Disturbed | Leader's engine, % | Its CPU, % | Its radio, % | Busiest radio, % | Unlogged, s | Leaders | Host's slowness | Strongest traffic, cps |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 142: (4593, 4161) from 2121 | 44 | never | never |  | yes | 71 | 82 | 93 | 93 | 33 | 1 | 0.89 | 154 |
| 340: (6620, 5541) from 2181 | never | never | never |  | yes | 73 | 84 | 87 | 91 | 260 | 1 | 1.16 | 405 |
| 493: (8124, 8492) from 2296 | 18 | never | never |  | no | 36 | 47 | 88 | 90 | 25 | 1 | 0.94 | 0 |
| 286: (2647, 5609) from 2172 | 112 | never | never |  | no | 10 | 21 | 91 | 91 | 12 | 1 | 0.89 | 0 |
| 268: (1248, 4557) from 2208 | 247 | never | never |  | yes | 61 | 73 | 88 | 90 | 49 | 1 | 1.92 | 52 |
| 9: (313, 3793) from 2198 | 128 | never | never |  | no | 6 | 18 | 95 | 95 | 22 | 1 | 0.94 | 0 |
| 115: (3804, 2157) from 2163 | 17 | never | never |  | yes | 21 | 33 | 89 | 92 | 17 | 1 | 1.16 | 156 |
| 156: (5440, 976) from 2172 | 14 | never | never |  | no | 24 | 34 | 84 | 88 | 13 | 1 | 0.72 | 28 |
| 324: (5339, 4954) from 2154 | 30 | never | never |  | no | 52 | 63 | 83 | 85 | 27 | 1 | 0.89 | 41 |
| 421: (3163, 8692) from 2176 | 98 | never | never |  | no | 8 | 18 | 81 | 82 | 13 | 1 | 1.16 | 0 |
| 74: (2424, 2641) from 2113 | 70 | never | never |  | no | 15 | 26 | 82 | 85 | 16 | 1 | 1.18 | 42 |
| 482: (7828, 6579) from 2279 | 37 | never | never |  | no | 13 | 25 | 95 | 95 | 20 | 1 | 0.94 | 0 |

### No fault at e9257d44

Time to alarm in seconds: 200 sources, of which 184 were found.

|  | p50 | p90 | p99 | Last | Least |
| --- | --- | --- | --- | --- | --- |
| **Appearance to the desk's client** | 41 | 196 | never | never |  |
| **Limit**: oracle and least transport | 28 | 66 | 109 | never |  |
| Ratio to its limit: 128 alone | 1.37 | 2.80 | 7.89 | never |  |
| The same: 71 beside traffic | 1.76 | never | never | never |  |
| counting, of the found | 36 | 83 | 221 | 340 |  |
| the oracle's, of the same | 25 | 62 | 108 | 283 |  |
| mesh | 0.81 | 0.88 | 1.45 | 1.54 | 0.38 |
| scoring | 0.67 | 1.10 | 1.58 | 1.60 | 0.00 |
| commit | 0.96 | 1.56 | 2.77 | 2.87 | 0.59 |
| report | 0.37 | 0.67 | 2.23 | 2.37 | 0.12 |
| desk | 0.01 | 0.02 | 0.06 | 0.19 | 0.00 |
| **Transport**, these five | 2.88 | 3.78 | 5.38 | 5.41 | 1.09 |

Transport of all 6,350 decisions, in seconds.

|  | p50 | p90 | p99 | Last | Least |
| --- | --- | --- | --- | --- | --- |
| mesh | 0.81 | 0.83 | 1.32 | 1.81 | 0.38 |
| scoring | 0.31 | 0.89 | 1.48 | 2.27 | 0.00 |
| commit | 0.80 | 1.34 | 2.13 | 4.31 | 0.59 |
| report | 0.37 | 0.64 | 2.71 | 7.29 | 0.12 |
| desk | 0.01 | 0.03 | 0.08 | 0.41 | 0.00 |
| **Transport**, these five | 2.43 | 3.44 | 5.40 | 9.07 | 1.09 |

Seconds from the end of a second until that share of the regions had passed a stage, as the median over the seconds; then over all region-seconds.

|  | Half | 90% | 99% | Last | All: p50 | All: p90 | All: p99 | All: Last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| appended | 0.81 | 0.82 | 1.19 | 1.44 | 0.81 | 0.82 | 1.25 | 3.81 |
| scored | 0.82 | 1.26 | 5.53 | 23 | 0.82 | 1.25 | 6.53 | 50 |
| committed | 1.29 | 1.82 | 2.56 | 3.48 | 1.30 | 1.85 | 2.61 | 7.54 |
| finished | 1.30 | 1.94 | 5.53 | 23 | 1.31 | 1.96 | 6.53 | 50 |

Percent of the time in which a node's resources were busy. It has 0.125 cores.

|  | Mean | p50 | p90 | p99 | Last |
| --- | --- | --- | --- | --- | --- |
| Leaders: engine | 14 | 8.71 | 29 | 77 | 80 |
| Leaders: other CPU | 11 | 11 | 13 | 14 | 15 |
| Leaders: all CPU | 24 | 20 | 41 | 86 | 92 |
| Leaders: radio | 43 | 42 | 48 | 53 | 57 |
| Leaders: disk | 0.84 | 0.77 | 1.36 | 1.96 | 2.43 |
| Followers: engine | 8.35 | 5.08 | 18 | 51 | 67 |
| Followers: other CPU | 9.81 | 9.63 | 12 | 13 | 14 |
| Followers: all CPU | 18 | 15 | 29 | 62 | 78 |
| Followers: radio | 56 | 56 | 70 | 80 | 88 |
| Followers: disk | 0.44 | 0.38 | 0.75 | 1.23 | 1.90 |

Percent of the leaders' time, by what their oldest unfinished second waited for.

| Regions | computing | disk | sending | followers | mesh | counting |
| --- | --- | --- | --- | --- | --- | --- |
| The fastest 90% | 9.89 | 0.97 | 24 | 23 | 42 | 0.01 |
| The others | 55 | 0.68 | 14 | 14 | 16 | 0.00 |

The last alarms.

| Region: source | Oracle | Counting | Transport | Longest phase | Disturbed | Leader's engine, % | Its CPU, % | Its radio, % | Busiest radio, % | Unlogged, s | Leaders | Host's slowness | Strongest traffic, cps |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 185: (6183, 3887) from 2262 | 72 | never | never |  | yes | 73 | 82 | 45 | 73 | 132 | 1 | 1.32 | 897 |
| 22: (1880, 931) from 2140 | 78 | never | never |  | yes | 79 | 92 | 49 | 86 | 71 | 1 | 1.02 | 3309 |
| 418: (3222, 7510) from 2242 | 84 | never | never |  | yes | 8 | 19 | 39 | 77 | 6 | 1 | 1.02 | 8 |
| 329: (5958, 4845) from 2188 | 45 | never | never |  | yes | 67 | 80 | 56 | 82 | 16 | 1 | 1.02 | 143 |
| 459: (6679, 6663) from 2249 | 32 | never | never |  | yes | 78 | 91 | 58 | 77 | 119 | 1 | 0.79 | 128 |
| 297: (3360, 6285) from 2281 | 59 | never | never |  | no | 24 | 34 | 44 | 71 | 86 | 1 | 0.98 | 45 |
| 193: (6742, 2591) from 2138 | 8.00 | never | never |  | yes | 40 | 53 | 49 | 70 | 70 | 1 | 0.79 | 111 |
| 230: (7749, 4080) from 2222 | 38 | never | never |  | yes | 21 | 32 | 41 | 62 | 6 | 1 | 1.02 | 33 |
| 161: (5410, 2830) from 2145 | 10 | never | never |  | yes | 25 | 36 | 51 | 82 | 7 | 1 | 1.47 | 102 |
| 169: (6000, 1638) from 2162 | 79 | never | never |  | yes | 59 | 73 | 56 | 77 | 8 | 1 | 1.02 | 42 |
| 182: (6224, 2720) from 2276 | 32 | never | never |  | yes | 76 | 89 | 49 | 66 | 77 | 1 | 1.02 | 111 |
| 498: (8508, 7953) from 2298 | 58 | never | never |  | yes | 7 | 17 | 40 | 56 | 7 | 1 | 1.37 | 10 |

**What stands in the way.**

1. **The p99 is infinite because of the statistics.** A replay with no loss and no limit on CPU finds 185 threats where the live run finds 184, and 99 where the storm finds 107. More radio or CPU would find no more.
   Only 9 of the 16 that the run without faults missed are missed in the replay too, and the replay misses 6 others, so marginal threats fall either way.
2. **In the storm, the leaders still send for 85% of the time,** and a commit takes 2.9 s. The saved bytes probably went into backlogs and evidence, which used to starve.
   [Entries under loss](entries-under-loss.md) has the bytes by kind for one region. I did not count them by kind at full size.
3. **Without faults, transport is 2.9 s against 1.1 s.** The mesh takes 0.8 s, which only a change of the detectors' frames could shorten, and a slow node's scoring 0.7 s. Those two and the least commit and report already add up to 2.2 s.
4. **The busiest 1% of leaders still use their whole share.** The p90 fell from 71 to 41%, since late readings seldom start a rerun. What is left is moving sources and the scene beside hotspots: see [busy leaders](busy-leaders.md) and [the scene's fits](scene-search-cpu.md).
5. **The consoles' tail did not shrink on these machines,** although their median did. The [desk's own benchmark](desk-work-per-change.md) gives 264 to 304 ms, and blames the HTTP stack and garbage collection. I did not trace the difference.
