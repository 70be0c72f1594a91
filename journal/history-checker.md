# The history checker

## Problem

The simulation's invariants read the replicas' own state, and were written with the code. They cannot
see the sockets, the SQLite files, the desk's HTTP layer or a promise that the authors misread. We
needed a second opinion that knows only the promises and what users see.

## What is promised

I listed the promises from the requirements and the user documents, then wrote the rules. I had read the
launcher, the HTTP routes and the desk's status code by then, to learn how to drive them; I read
consensus, ingest and scoring only afterwards, to plant bugs. docs/reliability.md has the rules.

Three promises had no number, so the checker states its own: silent detectors end `clear` within 30 s,
an archive read may lag an acknowledgement by 10 s, and a bad clock is reported within 40 s.

## Options

**A general linearizability checker (Knossos, Porcupine).** A region is one counter that only grows,
so "no read returns less than a read that ended before it began" is the whole condition. A running
maximum checks 900,000 statuses in seconds, and a search would add nothing.

**Reading the archives through the desks.** This is the pure black box, but the radio gives 250
readings a second a link, and asks only one replica. The readers sample it that way (0.2 million
readings a run), and the checker decodes every disk after the run (48 million). The sample found a
bug that the disks could not show, and only the disks show a reading that has too few copies.

**One event a reading.** 18 million stamps and as many acknowledgements are about 1 GB of text. As
sorted columns, stored as differences, they are 30 MB, and the whole check takes 45 s.

**Failing on every late sample.** Targets at p99 allow 1% of misses, and a run has hundreds of
samples. A measurement fails when its misses have a chance below 0.001 at that rate. The table shows
every miss all the same.

**Random faults anywhere.** Overlapping faults within a region are the simulation's job: it runs
thousands of seeds. On real processes, a region gets one fault a round, so that each recovery time
belongs to one fault. The site has 200 regions, so three rounds still give 600 faults.

## Planted bugs

Each is patched into the production classes by `tests/evaluation/history/test_planted_bugs.py`. The
same fault script passes without the patch.

| Bug | Fault script | Caught as |
|---|---|---|
| A write is confirmed before its fsync | 6 s fsyncs, then power loss | acknowledged reading lost |
| `confirm=true` answers from the desk's copy | one desk cut off as a source appears | stale read |
| Acknowledgements ignore holes | 5 detectors cut off for 40 s | acknowledged reading lost |
| The ledger accepts resent readings | leader cut off | reading logged twice |
| A restarted node votes at once | a lagging node meets an old disk | acknowledged reading not counted |
| A leader answers polls by itself | both followers killed | clear without a majority |

I first expected "lost" for the old disk. The readings survive on the old leader's disk; they are
missing from the decisions, which is the other half of P1.

## What it found in the first runs

No run lost, doubled or reordered an acknowledged reading or a decision. The faults were elsewhere.

| Finding | Seen |
|---|---|
| An archive read returned "no reading" for acknowledged readings when no replica was complete. | 7 of 690 reads |
| A NaN in the rain estimate, beside a hotspot at 10% loss, killed a node; its neighbors raised 8 false alarms. | 1 of 2 hotspots |
| After a leader change, an incident moved up to 360 m to a ghost, and the source got a second one. | 2 of 144 sources |
| A past source got two incidents during a 12-minute backfill. | 4 of 8 |
| Backfill made almost no progress at 10% loss. | 49 of 50 regions |
| `clear` kept its covered fraction 36 s after 30% of the detectors died. | 3 of 24 |
| After a power loss, one replica's time ran 3 s behind, and 29 detectors followed it. | 1 of 200 regions |

After those were addressed, and with two more rules, later runs found these. docs/reliability.md lists
the ones that remain.

| Finding | Seen |
|---|---|
| A `clear` status showed 0% covered, from a health report older than its decision. | 9 of 25 regions |
| `clear` decisions after an outage had under half of the earlier covered area. | 39 of 510 |
| Restarted detectors with correct clocks took delayed beacons, and stamped 3 to 4 s early. | 8 of 400 |
| Neighbors of a leaderless hotspot region raised ghost alarms. | 3 of 5 hotspots |
| A 28 s source inside a detector outage never alarmed, when a second fault hit the backfill. | 2 sources |

Two 20,000-detector runs shared the machine with other work, at a load of 150 to 240 on 32 cores. They
lost nothing and served nothing stale, but their delays are worthless, and starved detectors misdated
some readings by 3 to 6 s. Timing figures therefore come from idle machines only.

## Corrections to the checker itself

* "Replicas disagree" compared all entries through the last published decision. The node that the NaN
  killed held an uncommitted tail there, which is legal. It now compares what each disk marks as
  committed.
* Runs ended 45 s after the last count. A 10-minute outage needs 12 minutes of backfill, and a repair
  waits up to 256 s for a segment to close, so readings were reported as unacknowledged or short of
  copies while they were on their way. The rules are unchanged; the run now waits until both finish.
* An alarm's transport delay was sampled although the majority died between scoring and commit.
* One run reported 227 decisions with uncounted readings. The fault was in my files: a 32-bit difference between
  "never" and a negative delay wrapped around, and I summed it in 64 bits.
* The moved incident showed only as a second incident, so I added the rule on locations.
* At 93ee892, `chaos --seed 1180002` on a starved machine gave the id of an ended incident to a second source 365 m
  away, and no rule fired: each report matched some source. I saw it only while reading the decisions for another
  violation. An incident may now match only sources within 150 m of each other, twice the matching distance.
