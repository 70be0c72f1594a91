# The independent check of the promises, for 0.5.0

The promises are those of the brief and of the manual. Someone who wrote none of the product listed them, recorded what clients sent and got back while
processes failed under a working port's load, and checked the record against each. The list was compiled by a model from the texts alone.

## Method

[experiments/promise_check.patch](../experiments/promise_check.patch) has the scripts. They use the product only through its commands, its HTTP API and its files,
except that its simulator draws the site, the traffic and the counts.

    git apply experiments/promise_check.patch
    python promise_check/port_load.py RUN --seed 5800005 --columns 20 --rows 20 --nodes 12 --sources 8 --duration-s 900 --quiet-s 300 --recovery-s 80
    python promise_check/port_check.py RUN      # cases and violations of each rule
    python promise_check/corrupt.py RUN         # shows that the rules can fail
    python promise_check/history_check.py DIR   # a history from separate machines

| Part | What it does |
|---|---|
| Site | `gammamesh demo` with real processes, two desks, and spectrometers. Threats of 3.5 to 35 cps stand among the cargo, patients, stacks and gaps of the `working-port` campaign. There is no rain. |
| Node faults | Kill, pause, cut off, an eighth of a core, a wrong clock, and a full, empty, restored or corrupt disk, for one node, a majority or all three. Detectors are cut off or lose power. Each region has a fault about every two minutes. |
| Desk faults | Kill, pause, a full, empty or restored disk, a cut from the radio, from the other desk or from both, and both desks killed. The webhook receiver fails or answers 429, and the TAK server fails. |
| Clients | Status pollers, four event streams, archive readers, two operators with logins, two phones that repeat a request at the other desk, uploads, packages, reports, known sources, and logins that are created and ended. |
| Record | Every request and answer, stream event, webhook with its CAP message, TAK event and radio frame, each detector's stamps and acknowledgements, and each node's disk at the end. |

The last five minutes of a run have no new fault. `corrupt.py` makes 14 changes to a record, such as a dropped event, a `clear` in an outage, an accepted revoked token and
changed counts. Each of the 17 rules that should notice did.

## Live runs

| | Run 1 | Run 2 | Run 3 | Run 4, the last |
|---|---|---|---|---|
| Commit | 4041f5fa | 4041f5fa | 94792f6e | 9bb1cc7e, the release's source |
| Seed | 5800002 | 5800003 | 5800004 | 5800005 |
| Detectors; frame loss; seconds | 400; 2%; 1,260 | 196; 2%; 1,140 | 196; 10%; 1,020 | 400; 2%; 900 |
| Cores; their use after the first minutes | 1; saturated | 1; about 80% | 1; up to 74% | 2; up to 95% |
| Faults | 50 | 28 | 17 | 32 |
| Acknowledged readings; of them lost, changed or on one disk | 457,273; 0 | 198,067; 0 | 192,518; 0 | 356,077; 0 |
| Statuses; of them stale, or not their decision's | 13,669; 0 | 6,666; 0 | 6,321; 0 | 10,651; 0 |
| Statuses without a majority; of them not `undecided` | 339; 0 | 238; 0 | 66; 0 | 259; 0 |
| Actions answered 200; of them lost | 206; 0 | 238; 0 | 180; 0 | 191; 0 |
| Threats; found; with a `clear` over them | 9; 9; 0 | 5; 5; 0 | 5; 5; 0 | 8; 8; 0 |
| Highest minute of any transmitter, B/s | 197.6 | 200.1 | 200.9 | 200.2 |

Run 1 had too little CPU, so its missed deadlines say nothing about the product. Its answers still had to be right. Run 4 met its recovery deadlines, and ended with every
reading on three disks. Its seed drew no empty, restored or corrupt disk, so only the earlier runs and the full-size histories cover those. The fix of the lost file was confirmed by its test alone.

## Histories of 50,000 detectors

`history_check.py` shares no code with the product's checker, not even the reader. In each run, one replica of every region was down for 36 s. [Scale](../docs/scale.md) has the setup.

| | Seed 5750100, 2% loss | Storm, 10% loss | Seed 5750400, 2% loss |
|---|---|---|---|
| Acknowledged readings; of them on fewer than two disks | 32,706,157; 0 | 31,981,001; 0 | 32,747,993; 0 |
| Readings still unacknowledged at the end | 0 | 750,442 | 0 |
| Statuses; of them stale or reordered | 1,563,862; 0 | 1,491,884; 0 | 1,619,311; 0 |
| Of 200 threats: found; within 90 s; with a `clear` over them after 190 s | 188; 164; 0 | 103; 79; 0 | 185; 160; 0 |
| Incidents; of them never within 60 m of a true source | 787; 18 | 708; 41 | 766; 17 |

The product's checker excuses any incident within 300 m of traffic, so it reported 0, 2 and 0 false alarms. In the dry runs, many of the misplaced incidents are at departed stacks.
All three histories predate the fixes 6c9ed724 and 93e760ec.

| The product's checker reported | Which is wrong | Evidence |
|---|---|---|
| `clear` after losing coverage, from about 0.53 to 0.24, in two regions of an earlier history | The checker | A [learned yard](../docs/detection.md#yards) reports covered cells as slow. One region was replayed: 0.244 with the yard's margin, and 0.560 without. The other stood beside a stack too, but its replay learned no yard, so that one is an inference. |
| The same, from 0.57 to 0 for 5 s | The product; fixed | A new leader sent an empty health report, and the desk showed it beside `clear`. |
| A detectable source has no incident, 59 times in the storm | The checker | It subtracts the dry background, so it takes the rain for the source. They remain misses in rain. |
| An alarm cites readings that the log lacks, in one region | The product; [fixed](bug-checkpoint-keeps-overwritten-readings.md) | |
| Two false alarms in the storm | The product; open | One is a hotspot's ghost. The other, of 52 cps, opened 12 s into the fault, on true counts that are flat. Its cause is unknown. |
| Readings never acknowledged, and regions that do not recover | The product; open | At 10% loss the backlog outlasted the run. Nothing that was acknowledged is missing. |

## Findings

| Finding | Seen | State |
|---|---|---|
| A file that a phone sent again to the other desk was answered 200, and then lost with one disk. | Twice in run 2 | [Fixed](bug-repeated-upload-lost.md) |
| A backfill listed an accepted source again, under a new id. | Runs 1 and 2 | Fixed in 93e760ec, for the case of `tests/engine/test_accepted_backfill.py`. The two live cases were not replayed with the fix. |
| `audit` disputed the location or strength of an intact alarm among moving sources. | 4 of 16 audits before 897fda2c, and 2 of 16 since | Open. Three of the first four now pass. The fourth is `tests/known_issues/test_open_audit_dispute.py`. |
| A node with an empty disk had not caught up after 380 s, and its region's backlog fell by only 15 readings a second. The region had three changing incidents. | Run 2 | Open. Decisions no longer cross the air twice during a catch-up, but full-size runs still exceed 300 s. |
| A new reading was acknowledged only 45 s after a node was cut off, at 10% loss. | Run 3 | Open, as [recovery at 10% loss](../docs/reliability.md#faults-and-their-cost) |
| An evidence package was incomplete after its 110 s, and said so. Archive reads timed out after 120 s. | 24 of 26 packages, two of them in a short trial run; 6 reads in runs 2 to 4 | A limit: a busy region has little idle air time. |
| A threat among traffic had a second id. One first location was 36 m off. Two healthy detectors were named faulty; one was beside a passing source. | Once in each of runs 1 to 3; run 2; run 1 | Known issues |
| While a desk refilled an empty disk, a status omitted an open incident for a minute, and a closed incident was listed as active for 10 s. | Run 2 | As documented: both answers were marked incomplete. |
| An event stream was silent for 4 s, where 2 s are promised. TAK markers paused for 13 s. A region logged an `evidence_gap` of 9 s without a fault of its nodes. | Run 2 | Not traced. The core was 80 to 90% busy. |
| A desk logged a traceback when a phone gave up on a request during the desk's pause. | Run 4 | Open, and harmless: `read_body` does not catch `ClientDisconnect`. The phone's repeat was stored once. |

Three rules of the checker were wrong, and were corrected after run 1. An incomplete status may be ahead of its stream. A desk that refills may delay an escalation, and leave markers to its peer.
A known source's notification is `Monitor`, not `AllClear`. The manual says the first two, and the third is in `cap.py`. In run 1, the desks' reports differed in one moving source's position, since they were read one after the other. Archive reads were made rarer after run 1, since they filled the idle air time.

## Earlier bugs

Each of 92 scripts shows one bug that was reported against an earlier commit. All ran on 4041f5fa, with one core each. 78 passed at once.

| The other 14 | Result |
|---|---|
| Six run many regions or a high speed | They saturated the core. Each passed at its one run on two or three cores. |
| Three send serial lines in real time | They were run at the lowest priority by mistake, and passed on a core of their own. |
| Three no longer reach the state that they test | Adapted copies pass. One used the shared token beside a login. One waits 50 s for an `unverified` item that takes 85 s, and 0.4.0 fails it too. One expects a source 0.3 m from a border to be listed by one region, as 0.4.0 did; both list it now. |
| A dead node, a dead desk and a reboot stop a region | Fails, as does 0.4.0. It is a known issue. |
| Two releases in one region | Fails by design: they refuse each other. |

On the release's source, 16 scripts near its changes to consensus, backfill and the desk ran again, and all passed. Short of CPU, one of the six also left a region in alarm after its border sources had been accepted.


## Promises since commit 2287582

The earlier promises are the brief's five, and those of the manual about replication, detection, the API, the console, the tools, input files and security.

Those that the live rules cover held, except as the findings say: durability, order, verdicts without a majority, recovery, clocks, streams, actions, conflicts, acceptances, escalation, webhooks and CAP.
Rain, faulty counters, `resume`, stolen keys, plan revisions, input files and the console's screens were not exercised here. The earlier bugs' scripts cover `resume`, revisions and input files.

| Id | The manual promises | Result |
|---|---|---|
| T1 | Every desk accepts a patrol's link, also while cut off from the other | Held |
| T2 | A link that is ended, or whose incident is closed, gets 410 on both desks | Held. Expiry after 24 h and the limit of 200 reports were not exercised. |
| T3 | A link shows one incident and no operator's note, opens no other request, and is in no record or log | Held |
| T4 | The phone warns when no new estimate can arrive | Held, in the API |
| T5 | A report that is sent again, to either desk, is stored once | Held |
| T6 | A notification's link is read-only | Held |
| K1 | A TAK marker has one `uid` on both desks, and is marked in an exercise | Held |
| K2 | Markers are renewed every 4 s, also after the server's outage | Held, but for two pauses of 13 s |
| K3 | A marker's type follows the disposition, and a closed incident's goes stale | Held |
| I1 | A threat is not called harmless, unless a harmless source gives most of the excess | Held |
| I2 | An incident near spectrometers gets a class, also if a desk fails | Held, except for 4 of 18 in the saturated run, and one in run 4 that was open for under two minutes |
| I3 | Both desks hold the same class, and it changes no decision | Held |
| I4 | A known source with a required class explains no visit of another class | Held |
| I5 | `identify` reads the listed formats, refuses cut files, and has the stated rates | Not exercised |
| E1 | A file that is answered 200 survives either disk, and is served byte for byte | **Broken**, and fixed |
| E2 | A package's `SHA256SUMS` covers every member | Held |
| E3 | A package has its decisions' readings and all attachments, or says what is missing | Held |
| E4 | Its N42 counts and backgrounds are the detectors' own | Held |
| E5 | Files over the limits are refused, and none is served as a page | Not exercised |
| Q1 | A report's shares add up to 1 | Held |
| Q2 | It counts each incident, threat and escalation once, and exercises apart | Held |
| Q3 | Its recorded statuses survive a disk, agree on both desks, and count no outage as watched | Held |
| M1 | A detector or node transmits at most 200 B/s in total, in frames of at most 255 B | Held, in every minute of a packet capture |
| M2 | Frames are encrypted, and forged ones have no effect | Not exercised |
| W1 | A region on slow nodes keeps committing, and recovers from a power cut | Held: fresh evidence after 82 s in the earlier bug's script, against a goal of 60 s |
| W2 | A scoring lag withholds `clear`, and every decision counts all earlier readings | Held |
| L1 | A login that is answered 200 holds on both desks, also after the loss of a disk | Held |
| L2 | A revoked login or ended session is refused by every desk that can know of it | Held |
| L3 | Beside personal logins, the shared token takes no action | Held |
| L4 | An action carries its login's name | Held |
| L5 | What a cut-off desk accepts from an ended login is flagged | Not exercised |
| H1 | A desk sends nothing during `Retry-After`, and afterwards the last notification is current | Held |
| H2 | A slow receiver gets a later alarm after 2 s; an all-clear does not overtake | Not exercised |
| N1 | A desk that may lack decisions marks every such answer, and is `undecided` there | Held |
| B1 | `backup` works on a running node or desk, and a restored one catches up before it answers | Held |
| U1 | Stored files of every release open whole, other versions are refused, and a site upgrades by district | Not exercised, except the refusal. `tests/compatibility` has the rest. |
| V1 | The instrument drivers read their devices | Not exercised |
