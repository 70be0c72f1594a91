# One lifecycle for incidents

## Problem

`Track` was the fitted source, the published incident and a neighbor's copy at once. Six flags gave its lifecycle, through a
function with 13 returns; the id was assigned in 9 places, and `found_s` also meant "ended at" and "withdrawn at". A suspect had
no state. The symptoms at fcaf8eb, each now a test:

| Symptom | Seen |
|---|---|
| A suspected source gets `clear` again | 9 of 30 target sources and 5 of 30 at 2.5 cps on the synthetic site; 126 of 1,304 in the campaigns |
| A revocation opens a duplicate | Always |
| An alarm cites no readings, or a part of its interval | Simulation seed 200704; any source that is found more than 256 s after its onset |
| The desk guesses motion and endings from distances | A signal lost inside an accepted circle read as accepted |
| An alarm that `resume` lost becomes `signal_lost` and a second incident | 3 of 3 simulated runs |

## Structure

| Option | Outcome |
|---|---|
| An `incident` field on `Track` | Not built. A suspicion and a neighbor's invisible source have no track, and a moving source has several in turn. |
| Incidents keyed by a track number | Not built: every use needs a lookup, and the tracker would have to assign the numbers. |
| An incident refers to its track, and the checkpoint stores the track inside it | Chosen. |

The leader applies its own decision through the function that a follower uses, so `record` has one writer. Only the leader
assigns ownership. A log gap needed no event of its own: it is a decision that restates the sources.

A stateful property test runs a leader and a follower whose trackers err independently, with restarts, leader changes, reports,
acceptances and gaps. 2,500 examples found one fault: a follower kept an acceptance key after the log had relisted the incident.

The aim was no more than the 657 lines of the old two files. The six files have 1,370. Suspicions, continuation, endings in the
log and citations are new work, but the matching of reports did not shrink either: its geometry was never the flags' fault.

## Suspicions

| Rule | Result |
|---|---|
| Until an exclusion, a change or a quarantine there | 0 of 199 cleared on three seeds of the outside case; 17 of 2,889 in the campaigns |
| A quarantine only removes its detector from the test | The 5 of those 17 that were run again pass. They were target sources within 30 m of a detector, which was then quarantined as `high` or `noisy`. |
| 15 minutes without evidence, if the onset has left the history | For a sixth, which ended 64 s after its last evidence because no bin was left to test. Not run again. |
| At least 60 s from the last evidence | Evidence every 40 s is one suspicion; without this each recurrence would be a pair of decisions. |
| A new disturbance explains nothing | The outside case cleared 1 of 36 on seed 0: the source was taken for a disturbance, whose onset was not yet due. |

In 60 source-free region-days (five seeds, both layouts and ground truths), a suspicion alone withheld `clear` at 58 of 160,880
page ends: 0.04%, and 0.12% in the worst seed. That was before the last row. An open cell for an untestable suspicion would be exact, but a suspicion in a blind corner would then wait for
an operator, and `clear` had no time to spare. It was not built.

A held suspicion first kept its cause, so a shower read `possible_source` for hours. After 180 s without evidence it now gives
the assessment's cause, and yields to an item or lost coverage.

## Continuing a lost source

| Rule | Moving sources with a second id, of 160 |
|---|---|
| Reach by the last speed, for 60 s; a neighbor's source is a standing track that follows the reports | 8 |
| The report has the velocity, and the neighbor follows from it; the last motion counts for 180 s | 5, with a later tracker too |
| Only an ended source gets an assumed speed | 5 |
| An open incident that is left behind as standing can be continued too | 3 of those 5 pass; 10 of 160 fresh seeds fail, all on `harbor` |

In the campaigns, 44 of 201 moving sources had a second id at fcaf8eb, and 5 of 234 after the second row; the new tracker has a
large part in that. The constants were chosen by reading those failures, not by a search.

**Wrong guess:** that a source seen for under 45 s may be moving, whatever its state. A neighbor's new standing source has one short
record for 45 s, so it got 4 m/s, and the reach grew with the other track's age. It took the ids of real sources 250 to 380 m away:
29 of 3,680 standing sources got a second id, against 0 of 1,358 at fcaf8eb. None of the single-source tests could show this.
A standing track now has to be reached by its onset. Of the 11 that were run again, 9 passed. The other two were past sources on a
border, listed for one second, which no neighbor heard. They now stay listed for 12 s.

Taking a moving source over as soon as the newer estimate lay inside was tried and removed; noise hands a slow one back and forth
either way.

## Hotspots with a dead leader

- A source more than 48 m inside a region without a leader raised no alarm at all, at 4,000 cps. A neighbor now alarms after 45 s.
- That neighbor's estimate is one-sided: 50 m off at a third of the strength (`harbor`, `fixed`, 911087). The owner took it as
  given, so it never cited readings and never took the incident over. An estimate without a citation may now be replaced freely.
- An owner that lost readings reports too late an onset, so the neighbor's fringe did not count as simultaneous (911110). If no
  step shows a reported source, its start is that of the change which holds its excess.
- A region two borders away never hears the owner (913054). Relaying reports through the halo would be right, but changes the
  protocol. It ends its incident once its estimate is well inside a live neighbor.

- That rule first dropped the only alarm while a diagonal owner was down (913106), and later ended an incident in the second before
  its returning owner's report would have merged it (913189). It now needs every neighbor live for 45 s.

Ghosts or duplicates that lasted 60 s: 5 of 400 with the first lifecycle and the old tracker, and 3 of 200 other seeds with the new
tracker, before the last two fixes. Every hotspot alarmed in both runs. The aim of 0 of 400 was not shown.

## Citations

Citing everything since the onset is impossible for an old source: the engine holds 640 s of raw counts, and each missing
reading splits a batch. Keeping `first_s` at the onset and adding a field for the citation would have left `first_s` to `last_s`
untrue. So `first_s` is the citation's, and `prior_duration_s` gives the onset. It is a duration, so that clock corrections
need not know it, and 0 is right for released logs.

The checksum is a sum, so a decision can carry the last one's batches without their counts. That replaced the rule which copied
them only if no source had a citation. Wrong at first: a track that lost its citation in a snapshot passed for a new one, and
cited far detectors that its estimate had never used.

## Size of the compact state

| Step | Bytes, 100 slots |
|---|---|
| Version 2 | 3,076 |
| Round each rate by its counting error; leave out default fields | 2,138 |
| Counts as integers; level and response as differences from the reference | 2,111; the differences gained nothing and were removed |
| Round the Cholesky factors by their pivots | 1,875, but variances were 28% off in rain at 3,000 cps, where level and response cancel |
| Finer steps where a pivot is a small share of its deviation | 1,797 |
