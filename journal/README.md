# Journal

Each file records one design decision: the problem, every option with its numbers, and what failed. Figures are those of the day, and
the [manual](../README.md#documentation) has the current ones. Files named `bug-*.md` each record one cause of defects, and are not listed here.

## Detection

- [Engine architecture: stateless tests over rings](engine-architecture.md)
- [One joint fit of a region's standing sources](scene-fit.md)
- [Moving sources are subtracted](moving-sources.md)
- [Late readings are scored again by a second engine](late-reruns.md)
- [Verified history](verified-history.md)
- [Screening the scan](scan-screening.md)
- [Corroboration: where to spend the fault budget](corroboration.md)
- [False alarms: the rivals of a source](rivals.md)
- [Faint sources beside a strong one](companions.md)
- [Two faint sources that arrive together](pairs.md)
- [Pulsed sources, and periodic interference](pulses.md)
- [Motion as a hypothesis](paths.md)
- [Tracking: one incident for one source](tracking.md)
- [One lifecycle for incidents](incident-lifecycle.md)
- [One test for the changes of a known source](source-changes.md)
- [Testing the end of a source in rain](source-absence.md)
- [Ghosts and duplicates of a hotspot](fringe-attribution.md)
- [Sources found in backfill](past-sources.md)
- [Returning to `clear`, and what may end a suspicion](return-to-clear.md)
- [A source in the calibration](calibration-peaks.md)
- [False `clear` over sources in containers, and the time that is `clear`](containers.md)
- [Departures of stacks, and the yard margin](yards.md)
- [Which area coverage counts](coverage-land.md)
- [Region size and halo width: the detection side](region-size-detection.md)
- [Containing engine exceptions](engine-faults.md)

## Rain and faulty counters

- [Rain: tracking the field without losing the source](rain-field.md)
- [The rain field across gaps and beside sources](rain-and-gaps.md)
- [Rain: which threshold buys fewer false alarms](rain-thresholds.md)
- [`clear` after a shower's rise](clear-in-rain.md)
- [Sources that the rain field absorbs](dry-comparison.md)
- [One cleaning stage for counters](counter-cleaning.md)
- [Groups of faulty counters](counter-groups.md)
- [Copies and cycles](copied-readings.md)
- [Dating the lines of a serial counter](serial-bursts.md)

## The radio

- [Link layer](link-layer.md)
- [One transmitter, shared frames](broadcast-link.md)
- [One transmitter for each node: from a setting to the only mode](one-radio-results.md)
- [One mesh frame a second](mesh-frames.md)
- [The mesh's share of a node's transmitter](mesh-acknowledgement-bytes.md)
- [Mesh rounds: merging, recovery from hop loss, and CPU](mesh-hop-recovery.md)
- [Re-routing without loops](mesh-routing.md)
- [Stamping readings so that an acknowledgement cannot be wrong](mesh-stamping.md)
- [Backfill: the replica pulls](mesh-backfill.md)
- [Streaming raw counts, or quiet summaries that escalate](quiet-summaries.md)
- [Keeping a status confirmed](desk-link.md)

## Consensus and storage

- [Recovery from old and empty disks](consensus-recovery.md)
- [Timeouts and wire form of consensus](consensus-timeouts.md)
- [Raft on one transmitter](raft-on-one-transmitter.md)
- [Coding the per-second log entry](log-entry-coding.md)
- [Decisions that a resume lost](lost-decisions.md)
- [Region time](region-time.md)
- [Who runs the engine, and who gets the halo](follower-scoring.md)
- [Scoring on slow nodes: slices, or a worker process](scoring-in-slices.md)
- [A scoring lag that never ended](scoring-backlog.md)
- [Storage layout](storage-layout.md)
- [Archive repair](archive-repair.md)
- [Auditing an alarm](audit.md)
- [Recorded files of every release](recorded-release-files.md)

## Planning and input files

- [Dividing a site into regions](region-tiling.md)
- [Fusion node positions, trees and backup links](mesh-planning.md)
- [Central nodes with shared heads](central-nodes.md)
- [Changing a plan without losing history](plan-revisions.md)
- [Districts, splits and export](growth.md)
- [Where to suggest more detectors](detector-suggestions.md)
- [Importing count logs](count-import.md)
- [Damaged count files, and what files state](file-statements.md)
- [Defaults that cannot harm a deployment](field-defaults.md)

## The desk and responders

- [The desk has layers, and one function decides whether a notification waits](desk-layers.md)
- [Desks of different versions refuse each other](desk-version-check.md)
- [A desk served a partial or unknown state as if it were whole](partial-state.md)
- [Incidents and operator records at two desks](operator-records.md)
- [What an operator's response covers](incident-revisions.md)
- [Delivering "accept as background"](acceptance-delivery.md)
- [Reader cursors](reader-cursors.md)
- [Webhook delivery has a model of its receiver](webhook-delivery.md)
- [Keys of webhook notices](notice-keys.md)
- [Marking simulated counts as an exercise](exercise-mark.md)
- [Bounding the memory of unread responses](unread-responses.md)
- [Making a click act on what the operator saw](console-clicks.md)
- [Keeping the console current and smooth](console-rendering.md)
- [A sign-out is a record on the desks](console-sessions.md)
- [A patrol's link is a signed token, and TAK gets state, not events](patrol-links.md)
- [Attachments are files beside the records, and a package is fetched by priority](evidence-package.md)
- [A report uses only what both desks have](period-report.md)
- [The isotope class](isotope-class.md)

## Speed and scale

- [Baseline](baseline.md)
- [Scale and region size](scale.md)
- [Where the main job's time goes](time-table.md)
- [The engine's CPU time](engine-cpu.md)
- [The CPU time of the scene and of the paths](scene-cpu.md)
- [CPU of the node and detector processes](node-cpu.md)
- [Memory and start-up of node processes](node-memory.md)
- [Compiling the kernels on all cores](parallel-compilation.md)

## Testing

- [Ground truth: counts as a function of detector and second](ground-truth.md)
- [A second ground truth, composed at random](composed-campaigns.md)
- [The working-port comparison and its oracle](working-port.md)
- [One scorecard for two engines](scorecard.md)
- [Reference methods: making the comparison hard to win](reference-methods.md)
- [The deterministic simulation](simulation.md)
- [The history checker](history-checker.md)
- [Launcher and simulated site time](launcher.md)
- [CI stages side by side](ci-stages.md)
