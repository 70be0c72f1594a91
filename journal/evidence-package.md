# Attachments are files beside the records, and a package is fetched by priority

## The problem

A reachback team's tools opened neither `export`'s CSV nor the evidence JSON, `export` needed a node's disk, and a handheld's spectrum had nowhere to go.

## Attachments

| Option | Result |
|---|---|
| The content inside its record | Rejected: records are held in memory, sent with every overview, and copied in order, so a 20 MB photo would delay an acknowledgement. |
| A table in the desk's database | Rejected: one write thread serves decisions too, and the salvage of a corrupt file keeps only records. |
| **Immutable files named by SHA-256, copied by a task of their own** | Chosen. No migration is needed, and a damaged file is found at each read. |

The record's replication says nothing about the content, so the copying desk confirms it with a record of its own, and 200 waits for that.
At first a content that no desk had was a fault in the banner. Nothing could ever clear that fault, so it is now a metric and a message at the file.

A file that does not parse is kept, with a warning. Refusing it would lose a spectrum that only our reader cannot open.

## The N42 file

`GrossCounts` is the standard's element for these data, but SandiaSpecUtils refuses a file that has only those, so each count is a spectrum of one channel. One `RadMeasurement` for each second lets
a missing reading be absent. Positions are repeated in each, because SpecUtils takes a position only from the measurement. That costs about 500 bytes a reading before compression.

## Which readings

The radio bounds the package. A source that stands for a day cites all its seconds, in 1,440 decisions.

| Option | Result |
|---|---|
| Every decision | Unbounded. |
| Only the newest | Loses the alarm itself, which is what a reviewer asks about. |
| One transfer for each range of each decision, in turn, then 120 s of background | 4,008 readings took 40 s and 8,540 took 63 s, and that was before any background existed. An alarm cites about 100 detectors, so 120 s of it would add 12,000 readings. |
| **The first and the current decision, 60 s of background, then others up to 10,000 readings; each step's ranges at once** | Chosen. The figures are in docs/performance.md. |

The wrong guess was the rate: one audit had moved 2,249 readings in 7 s, so the first budget was 15,000.
A package that a region has not completed is still written, and says so in three places, since the records and photos are evidence too.

A live comparison with the other desk's readings found what the tests had missed: the mirror returns its four newest decisions before the stored ones, and the package paired them with its request by position.
From the fifth decision on, it listed other decisions than it had fetched. The tests' incident had four.
