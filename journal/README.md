# Journal

Each file records one design decision, or one cause of [defects](#defects): the problem, every option with its numbers, and what failed.
Its figures and module names are those of its day, and the [manual](../README.md#documentation) has the current ones.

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
- [The false-alarm rate of 0.5.0](false-alarm-rate.md)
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
- [Detectors that rise together, with a quiet ring](detectors-that-rise-together.md)
- [When an id continues](incident-identity.md)
- [When `clear` may skip a cell that has not excluded an onset](waived-cells.md)
- [An alarm test whose thresholds do not outrun the evidence](closing-the-alarm-test.md)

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
- [Mesh rounds: merging, recovery from hop loss, and CPU](mesh-hop-recovery.md)
- [Re-routing without loops](mesh-routing.md)
- [Stamping readings so that an acknowledgement cannot be wrong](mesh-stamping.md)
- [Backfill: the replica pulls](mesh-backfill.md)
- [Streaming raw counts, or quiet summaries that escalate](quiet-summaries.md)
- [Keeping a status confirmed](desk-link.md)
- [The mesh's share of a node's transmitter](mesh-acknowledgement-bytes.md)
- [A full radio: where its bytes went](radio-overload.md)
- [Getting each second into the log at 10% loss](entries-under-loss.md)
- [The halo on a full radio](halo-updates.md)
- [Decisions as differences](decisions-as-differences.md)

## Consensus and storage

- [Recovery from old and empty disks](consensus-recovery.md)
- [Timeouts and wire form of consensus](consensus-timeouts.md)
- [Raft on one transmitter](raft-on-one-transmitter.md)
- [Coding the per-second log entry](log-entry-coding.md)
- [Decisions that a resume lost](lost-decisions.md)
- [Region time](region-time.md)
- [Who runs the engine, and who gets the halo](follower-scoring.md)
- [Scoring on slow nodes: slices, or a worker process](scoring-in-slices.md)
- [Storage layout](storage-layout.md)
- [Archive repair](archive-repair.md)
- [Auditing an alarm](audit.md)
- [Recorded files of every release](recorded-release-files.md)
- [Catch-up from all peers](catch-up-from-all-peers.md)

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
- [The present before the past, at a desk with a backlog](desk-backlog.md)
- [When a visit without its required class sounds](required-class-deadline.md)

## Speed and scale

- [Baseline](baseline.md)
- [Scale and region size](scale.md)
- [The engine's CPU time](engine-cpu.md)
- [CPU of the node and detector processes](node-cpu.md)
- [Memory and start-up of node processes](node-memory.md)
- [Compiling the kernels on all cores](parallel-compilation.md)
- [Where the main job's time goes](time-table.md)
- [The CPU time of the scene and of the paths](scene-cpu.md)
- [A scoring lag that never ended](scoring-backlog.md)
- [The slowest commands and routes](slowest-requests.md)
- [The desk and its screens at a working port](desk-at-scale.md)
- [The engine's work on a busy live node](busy-leaders.md)
- [Fewer fits of the scene](scene-search-cpu.md)
- [The desk's work for each change](desk-work-per-change.md)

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
- [The independent check of the promises, for 0.5.0](promise-check-0.5.0.md)
- [Restoring the checks that 0.5.0 had loosened](restored-checks.md)
- [What became of each bug that was listed against 0.5.0](status-of-listed-bugs.md)

## Defects

Most of these are fixed. The [known issues](../docs/known-issues.md#defects) list those that are open.

### The engine

- [A source that weakens or is moved within one second is misjudged (the move is open)](bug-abrupt-source-changes.md)
- [A source that others' changes absorbed could not be dated, and never alarmed](bug-absorbed-source-is-undated.md)
- [A pending acceptance covered a further source](bug-acceptance-covers-further-rise.md)
- [An acceptance covered evidence that its author never saw](bug-acceptance-covers-unseen-evidence.md)
- [An item that grew in the rain in which it was accepted got `clear`](bug-acceptance-in-rain-covers-growth.md)
- [An acceptance or its revocation missed a region](bug-acceptance-misses-a-region.md)
- [A neighbor took an accepted source for one that had left](bug-accepted-source-withdrawn-by-neighbor.md)
- [An alarm that opened during a drill was never sent as Actual](bug-alarm-after-drill-stays-exercise.md)
- [An alarm hides the region's other suspects](bug-alarm-hides-suspects.md)
- [A source that wrapped every counter was misplaced, or taken for a moving one](bug-all-counters-wrap.md)
- [`audit` disputes a correct alarm beside a source that it does not list](bug-audit-beside-unlisted-source.md)
- [`audit` disputed the strength of an intact alarm](bug-audit-subtracts-later-source.md)
- [A backfill listed a departed source as present](bug-backfill-revives-departed-source.md)
- [A strong source that came and went within one page of an outage never alarmed](bug-brief-past-source-missed.md)
- [A brief source in an outage counted as an accepted one 64 m away](bug-brief-source-counts-as-neighboring-incident.md)
- [Campaign seeds with a second id (open)](bug-campaign-seeds-of-tracks.md)
- [One noisy long-term comparison ended the excess of a standing source](bug-chance-refutes-standing-source.md)
- [A detector with another height or tube kept its background](bug-changed-detector-keeps-background.md)
- [A listed source was discarded or merged after a later change](bug-changed-source-taken-for-fringe.md)
- [An alarm's batches can start after its source's onset (open)](bug-citation-omits-old-counts.md)
- [`clear` outlasted dead detectors](bug-clear-outlasts-dead-detectors.md)
- [A speed of 2 m/s read 1.5](bug-coarse-speeds.md)
- [`clear` over a source that its container cancels at the nearest detectors (partly fixed)](bug-container-cancels-nearest-detectors.md)
- [A removed source's circle stayed `unverified` for days](bug-dead-detector-keeps-item.md)
- [A decayed source stayed in alarm](bug-decay-taken-for-obstruction.md)
- [An alarm keeps a departed source's estimate, but cites later readings (open)](bug-departed-source-is-cited-again.md)
- [A source that left beside a strong one stayed in alarm](bug-departed-source-remeasured.md)
- [A stack that arrived after the calibration can alarm as it leaves (open)](bug-departing-stacks-alarm.md)
- [An old stack's departure reopened an ended incident](bug-departure-as-remnant.md)
- [A 30 cps source tied with a ship's departure](bug-departure-deeper-than-its-cover.md)
- [An alarm three borders from a very strong source was never merged (partly fixed)](bug-distant-fringe-not-merged.md)
- [The engine added empty disturbances without end](bug-disturbance-livelock.md)
- [The scene took a new source's slow drift for a second source (fixed)](bug-drift-as-second-source.md)
- [An obstruction that arrived in rising rain alarmed as it left](bug-drop-in-rising-rain-alarms.md)
- [An incident ended while its source still added 18 cps](bug-ending-fits-decaying-rain.md)
- [A failover changes when a region is `clear` (partly fixed)](bug-extra-clear-after-failover.md)
- [A failover shortened the wait for the rest of a backfill](bug-failover-ends-backfill-hold.md)
- [A change of leader reopened an ended incident](bug-failover-reopens-ended-incident.md)
- [A faint source that arrives 215 m from a very strong one is not listed](bug-faint-source-far-from-strong-one.md)
- [A target source far from every detector never alarms (open)](bug-faint-standing-source-never-alarms.md)
- [A false peak in the calibration keeps a region `undecided` (open)](bug-false-calibration-peaks.md)
- [A fault or a departing truck near a source's arrival was a second incident](bug-fault-taken-for-companion.md)
- [A source beside a fence had a small circle on the wrong side](bug-fence-source-on-wrong-side.md)
- [The error of a detector's first level turns open ground into a yard](bug-first-level-becomes-yard.md)
- [A source that arrives just before a first shower can end as `signal_lost` (partly fixed)](bug-first-shower-ends-standing-source.md)
- [A faint source that a first shower hides never alarmed (partly fixed)](bug-first-shower-source-never-alarms.md)
- [A region reported the flank of its neighbor's past source (open)](bug-flank-reported-after-backfill.md)
- [The fringe of a hotspot alarms while its own region is down (open)](bug-fringe-alarm-while-owner-is-down.md)
- [Ghosts beside a hotspot, and real sources merged into it](bug-fringe-ghosts-and-merges.md)
- [Two parked sources shared one frozen, moving incident between them](bug-frozen-track-between-parked-sources.md)
- [A source that arrives in a gap with a neighbor's stronger one does not alarm](bug-gap-source-taken-for-fringe.md)
- [Sources that grew together or under a stack were missed or misstated (partly fixed)](bug-gradual-mixtures.md)
- [A source that grew or decayed without a step was missed, cleared or misestimated](bug-gradual-source-missed.md)
- [Small groups of counters, and one faulty detector in rain, can alarm (open)](bug-group-and-fault-steps-alarm.md)
- [Counters that dropped together in the calibration learned their low level](bug-group-level-lost-in-calibration.md)
- [Adding a district ended the alarm of a source that still stood in it](bug-handover-to-calibrating-region.md)
- [One high counter ended the incident of a source that still stood](bug-high-counter-ends-standing-source.md)
- [A high detector alarmed when a source arrived elsewhere](bug-high-detector-becomes-companion.md)
- [A further source beside a known one was silent](bug-known-source-hides-further-rise.md)
- [A brief source in a long scoring lag passed for a bursting counter](bug-lag-takes-brief-source-for-burst.md)
- [An empty disk needed 10 minutes to catch up after many recent sources](bug-large-snapshot-after-visits.md)
- [An empty disk catches up slowly after repeated outages](bug-large-snapshot-in-backfill.md)
- [A source in the last readings of stopped counters never alarmed](bug-last-late-readings-never-cited.md)
- [One late reading withholds `clear` for over half a minute](bug-late-reading-withholds-clear.md)
- [A source in late readings got a second id](bug-late-readings-second-id.md)
- [The review of a backfill blocked a replica for longer than the election timeout](bug-late-review-blocks-replica.md)
- [A strong source got a second id after another arrived](bug-later-source-taken-for-cause.md)
- [A live source took the id of a past visit, and did not sound](bug-live-source-joins-past-incident.md)
- [A located source was replaced by one of 7,000 cps, 400 m away](bug-located-source-replaced.md)
- [Some locations are over 25 m off, or outside their 95% circle (open)](bug-location-outside-its-bounds.md)
- [Tests and gates were loosened when they failed](bug-loosened-tests.md)
- [Lost information ended an excess or a suspicion, and `clear` preceded a pending test](bug-lost-information-as-exclusion.md)
- [Counters that began to read low in an outage raised a false alarm in rain (partly fixed)](bug-low-counter-alarms-after-outage.md)
- [`clear` kept its old limit after a revision lowered the target](bug-lowered-target-keeps-clear.md)
- [Among over 20 standing sources, later ones alarmed late or never (fixed)](bug-many-sources-hide-later-ones.md)
- [Many sources with one onset were taken for one source's fringe](bug-many-sources-taken-for-a-fringe.md)
- [A merge silenced a second source beside a known one](bug-merge-undoes-count.md)
- [A misdated removal of a calibration source opened an alarm at its empty position](bug-misdated-removal.md)
- [Detectors that were moved during an alarm kept its source as background](bug-new-slots-learn-a-standing-source.md)
- [A new source took an id that two other regions had merged](bug-new-source-takes-merged-id.md)
- [The strength interval of a source beyond the site's edge is too narrow](bug-offshore-strength-interval.md)
- [A backfill of over 30 minutes alarmed again on sources that had left](bug-old-backfill-repeats-alarms.md)
- [A once-blind cell counted as verified](bug-once-blind-cell-clear.md)
- [Open incidents kept their unit after `reference_distance_m` changed](bug-open-incident-keeps-old-unit.md)
- [A source that parks beyond a stopped region's border gets a second id (open)](bug-parked-beyond-stopped-region.md)
- [A parked source's incident jumped to another source, and ended with it](bug-parked-incident-taken.md)
- [A source that parks in a stack's shadow and weakens can end while it stands (partly fixed)](bug-parked-weakened-source-ends.md)
- [A source that passed or parked took a standing source's incident, which then ended](bug-passing-source-takes-incident.md)
- [An alarm from a backfill omitted readings that were already acknowledged](bug-past-alarm-omits-readings.md)
- [A source that drove past in an outage hid another one (partly fixed)](bug-past-mover-masks-source.md)
- [A source that drove past in an outage got several ids](bug-past-passage-second-id.md)
- [A source that had left in an outage was listed as a faint present one](bug-past-source-listed-as-present.md)
- [Sources that existed only in an outage were missed, or shared an id](bug-past-sources-missed.md)
- [A moving source's path absorbed a shower](bug-path-absorbs-rain.md)
- [Rain excluded a source in a container](bug-rain-excludes-contained-source.md)
- [A source that weakened beside a stronger one ended while it stood](bug-remnant-beside-strong-source.md)
- [A calibration source's removal erased the stacks around it, and each alarmed as it left](bug-removal-forgets-stacks.md)
- [A source raised no alarm where one in the calibration had been removed](bug-removed-calibration-source.md)
- [A repeated Idempotency-Key revived a revoked known source](bug-repeated-key-revives-registration.md)
- [A strong source that replaced another 85 m away had two incidents](bug-replaced-source-leaves-ghost.md)
- [A rerun gave a new source to an old incident, and nothing was published](bug-rerun-hides-source-behind-id.md)
- [A rerun listed or subtracted a known source again](bug-rerun-repeats-known-source.md)
- [After a resume, the acceptance that was sent again ended a later source's alarm](bug-resent-acceptance-ends-later-alarm.md)
- [A restart revived an accepted border source](bug-restart-revives-accepted-source.md)
- [Adjacent counters that restart with high counts alarm (mostly fixed)](bug-restarted-counters-alarm.md)
- [A source that arrived or left as resurveyed detectors restarted was misjudged](bug-resurvey-loses-background.md)
- [Acknowledged readings of retired slots were never scored](bug-retired-slots-are-not-scored.md)
- [Counts of one detector erased its region's calibration](bug-revised-counts-erase-calibration.md)
- [Several strong sources got healthy detectors quarantined as `overloaded`](bug-ring-of-sources-as-overload.md)
- [Trucks got the detectors of their road quarantined](bug-road-traffic-blinds-detectors.md)
- [Nine failing seeds in a scorecard of 932 (open)](bug-scorecard-seeds-from-3640000.md)
- [A second source replaced the first one's estimate with one up to 7 times too low](bug-second-source-spoils-estimate.md)
- [A shielded source's scatter makes an `unverified` item](bug-shielded-source-makes-item.md)
- [An unevenly shielded source was split into two misplaced incidents](bug-shielded-source-split.md)
- [Sources with one onset were quarantined as a group, or vetoed each other](bug-simultaneous-sources-vetoed.md)
- [A stack whose arrival was seen alarms as it leaves (open)](bug-seen-departure-alarms.md)
- [A source that lifts one detector by less than its level is `clear`](bug-small-step-behind-walls-is-clear.md)
- [A faint source was lost to an obstruction with its onset, or to a passer-by (fixed)](bug-source-beside-obstruction-not-added.md)
- [A source between walls was quarantined away, and then `clear`](bug-source-between-walls-is-clear.md)
- [A source kept recovered counters quarantined, and never alarmed](bug-source-keeps-counters-quarantined.md)
- [A source never alarmed where the background was locally low](bug-source-on-low-background.md)
- [A source that replaced another during an outage kept its id and its response](bug-source-replaced-in-outage.md)
- [A source that arrived minutes after a calibration source's removal was late, missed or `clear`](bug-source-soon-after-removal.md)
- [A detector beside a standing source was quarantined as a running total](bug-source-taken-for-running-total.md)
- [A new source took the incident of a silent neighbor's source](bug-source-takes-id-of-silent-neighbor.md)
- [A source took the id of a moving one](bug-source-takes-movers-id.md)
- [An acceptance between `plan --split` and the restarts blinded the new region](bug-split-misses-later-acceptance.md)
- [A split soon after an incident's end raised a false alarm](bug-split-revives-ended-incident.md)
- [A departed stack's alarm stays beside a real source](bug-stack-alarm-stays-beside-source.md)
- [A stack passed for a calibration source's removal, and alarmed as it left](bug-stack-taken-for-removal.md)
- [Strong sources that arrived seconds apart left a ghost, or ended while they stood](bug-staggered-strong-sources.md)
- [Late readings list a standing source again, as a past source (two causes fixed)](bug-standing-source-listed-as-past.md)
- [A source in a street read 10 to 100 times too weak](bug-street-source-misplaced.md)
- [A standing source's strength drifted over a day (not reproduced)](bug-strength-drifts-over-a-day.md)
- [A region stayed `undecided`, without a location, after an acceptance](bug-strong-accepted-source.md)
- [Strong sources that arrived together were one incident between them](bug-strong-sources-fitted-as-one.md)
- [A source that arrived seconds after another had left took its incident](bug-successor-takes-incident.md)
- [A suspect beside a hotspot could lose its position (not reproduced)](bug-suspect-loses-position.md)
- [A suspected source in a shower has no alarm (open)](bug-suspected-source-in-rain-missed.md)
- [A region stayed `undecided` where a source had left](bug-suspicion-outlasts-departed-source.md)
- [A suspicion outlasts the past source that caused it](bug-suspicion-outlasts-past-source.md)
- [A tide along the site's edge withheld `clear` for hours](bug-tide-withholds-clear.md)
- [Two bursts on one cable passed for eight doubled detectors](bug-two-bursts-taken-for-doubling.md)
- [Two standing sources in different regions shared one id](bug-two-sources-share-an-id.md)
- [An unevenly shielded source beside a listed one makes a ghost, or takes its id](bug-uneven-source-beside-listed-one.md)
- [Wrong engine answers that were seen once (open)](bug-unrepeated-engine-findings.md)
- [Accepting an unverified circle closed an alarm in it](bug-unverified-acceptance-closes-alarm.md)
- [The verdict alternated for hours after any acceptance](bug-verdict-alternates-after-acceptance.md)
- [Two weak false alarms in 3.7 city-weeks (one fixed)](bug-weak-false-alarms-in-long-runs.md)
- [A wrong first estimate was never corrected](bug-wrong-estimate-becomes-final.md)

### The radio and detectors

- [A delayed first beacon confirms a slow clock](bug-delayed-beacon-confirms-slow-clock.md)
- [Early firmware of the GMC-500 and 600 gave no count](bug-gmc-record-size.md)
- [The halo's answers fill the radios that lose its updates](bug-halo-answers-feed-on-loss.md)
- [A Rad Pro's late reply was taken for the next poll's](bug-late-reply-answers-next-poll.md)
- [Health reports a link above its rate](bug-link-load-above-rate.md)
- [A node's death silences the end of a fence](bug-loaded-relay-silences-fence.md)
- [A RadiaCode that was polled at its own update gave half seconds](bug-radiacode-polled-at-its-update.md)
- [An Open Gamma detector's random numbers were archived as counts](bug-random-numbers-archived-as-counts.md)
- [`--replace NODE` kept the region key](bug-region-key-not-revoked.md)
- [Replayed HELLO frames block a new session](bug-replayed-hello-blocks-session.md)
- [One count in 15 under a revoked key entered the log, without a report](bug-revoked-key-forges-counts.md)
- [Processes of different releases gave wrong answers together](bug-rolling-upgrade-forks-decisions.md)
- [A quick restart could stamp a second twice](bug-second-stamped-twice.md)
- [A serial counter that changes its format has wrong lines archived (open)](bug-serial-format-change-archived.md)
- [One detector's keys spoke for its whole region](bug-stolen-detector-key.md)
- [A serial total was archived as counts, or no longer sent](bug-total-loses-its-format.md)

### Consensus, storage and time

- [A follower never caught up after its diverged log was replaced](bug-acknowledged-entry-never-resent.md)
- [A later leader listed an adopted incident again](bug-adopted-incident-listed-again.md)
- [An archive gap that does not exist](bug-archive-gap-from-damaged-key.md)
- [A backlog did not end while a follower caught up](bug-backlog-beside-catch-up.md)
- [A checkpoint deleted halo readings that its engine state lacked](bug-checkpoint-deletes-needed-halo.md)
- [An engine fault that the checkpoint causes stops scoring](bug-checkpoint-fault-stops-scoring.md)
- [An alarm cited readings that the log lacked, because a checkpoint kept overwritten entries](bug-checkpoint-keeps-overwritten-readings.md)
- [A restart alarmed again on a departed source, under a new id](bug-checkpoint-omits-decisions.md)
- [Retention deleted readings that a neighbor's alarm cites](bug-cited-readings-expire.md)
- [`clear` returned before an outage's readings were delivered](bug-clear-before-backfill.md)
- [After a cut of under 30 s, `clear` returned before the backfill](bug-clear-before-short-backfill.md)
- [A confirmed mast or efficiency column was refused again](bug-confirmed-column-refused-again.md)
- [A clock correction moved an open incident into the past](bug-correction-backdates-incident.md)
- [A damaged write version is retried for ever](bug-damaged-write-version.md)
- [A dead desk blocks a recovery](bug-dead-desk-blocks-recovery.md)
- [Every uncommitted decision withheld the region's confirmations](bug-decisions-withhold-confirmations.md)
- [One drifting clock shifts its region](bug-drifting-leader-clock.md)
- [`export` and `audit` mishandled an earlier plan](bug-earlier-plan-lacks-region.md)
- [An election deadlock with every node up](bug-election-deadlock-after-rollback.md)
- [Elections repeat while the nodes lack CPU](bug-elections-repeat-in-cpu-shortage.md)
- [A long alarm started an endless `evidence_gap` loop, and crashed leaders above 16 kB](bug-evidence-gap-loop.md)
- [The replay of an export was refused after a long gap](bug-export-replay-refused-after-gap.md)
- [`export` with an earlier plan omitted readings](bug-export-with-earlier-plan.md)
- [Failed replicas accumulate while a disk is full](bug-failed-replicas-accumulate.md)
- [Lines that arrive too fast were sent as a backlog of seconds](bug-fast-lines-taken-for-backlog.md)
- [The first of two fields labelled CPS was archived](bug-first-cps-field.md)
- [A calibration that ended in the future blinded its region](bug-future-calibration.md)
- [After a clock correction, regions ignored their neighbors' incidents](bug-halo-ignored-after-clock-correction.md)
- [A hung disk silences a third of a region's detectors](bug-hung-disk-silences-detectors.md)
- [A count with its own label was dropped beside a text line](bug-labelled-count-dropped.md)
- [A failover waits for a follower that has just returned (a limit of Raft on this radio)](bug-lagging-follower-delays-failover.md)
- [Late readings are scored without their context](bug-late-readings-in-archive-gap.md)
- [Late readings were tested without their neighbors' readings](bug-late-readings-without-neighbors.md)
- [Losses and wrong times that remain](bug-losses-without-a-fix.md)
- [A desk that missed a resume takes decisions from the lost log](bug-lost-decision-reaches-cut-off-desk.md)
- [A strong moving source swamped the link, and its incident froze](bug-moving-hotspot-swamps-link.md)
- [No quorum while nodes are killed in turn](bug-no-quorum-in-rolling-kills.md)
- [Node memory rises in steps](bug-node-memory-growth.md)
- [A node that had missed a revision led, and said `clear` over the added detectors](bug-outdated-plan-leader-says-clear.md)
- [A paused desk lost the log time, and the `evidence_gap` was too short](bug-paused-desk-loses-log-time.md)
- [Clocks that resume after the log's end hide the downtime](bug-plausible-clocks-hide-downtime.md)
- [A repaired archive ran ahead of its replica's log](bug-repair-ahead-of-the-log.md)
- [Archive repair ignored a follower for an hour](bug-repair-ignores-follower.md)
- [A repeating engine exception blinded its region for good](bug-repeating-engine-fault.md)
- [A restart lost the halo readings since the checkpoint](bug-restart-loses-halo.md)
- [A restarted region alarmed again on its neighbor's departed sources](bug-restart-repeats-neighbors-past-sources.md)
- [A restart with clocks behind hides the downtime](bug-restart-with-clocks-behind.md)
- [Returning nodes stopped a region that had a majority](bug-restarts-in-turn.md)
- [An alarm that is restated after a clock correction fails its audit](bug-restated-alarm-after-correction.md)
- [A running total that rested at the start was sent as counts](bug-resting-total-sent-as-counts.md)
- [A restored backup loses its "incomplete" mark](bug-restored-backup-loses-mark.md)
- [A resumed region learned an alarmed source as background](bug-resume-learns-alarmed-source.md)
- [A `resume` loses the time correction](bug-resume-loses-time-correction.md)
- [A resumed log gave a lost incident's id to another source](bug-resume-reuses-incident-id.md)
- [A rollback hides a resume (open)](bug-rollback-hides-resume.md)
- [A serial counter that jumped into saturation sent nothing](bug-saturating-counter-dropped.md)
- [After a power loss, a region opened a second id for its neighbor's source](bug-second-id-after-power-loss.md)
- [A second source beside an acknowledged one sounded nothing](bug-second-source-is-silent.md)
- [A serial `CPS: 1 523` was read as 1](bug-serial-count-with-space.md)
- [Two kinds of serial line were read as a wrong count](bug-serial-text-read-as-count.md)
- [A leader with a slow disk starves its log](bug-slow-leader-disk.md)
- [Sums of 1.3 s were archived as seconds](bug-slow-lines-as-seconds.md)
- [A snapshot at a lost log's applied index dropped its open segment](bug-snapshot-at-applied-index.md)
- [A snapshot deletes archive that both logs share](bug-snapshot-deletes-shared-archive.md)
- [A status line discarded the count after it](bug-status-line-discards-count.md)
- [Status lines in a burst misdated counts](bug-status-lines-misdate-counts.md)
- [A status line's number replaced a count](bug-status-number-replaces-count.md)
- [A stolen node can still forge its region (open)](bug-stolen-node-or-desk-key.md)
- [A region stays `suspect` after `resume`](bug-suspect-after-resume.md)
- [A suspend is not counted as time](bug-suspend-not-counted.md)
- [Two leaders during a node replacement](bug-two-leaders-in-node-replacement.md)
- [Five statements were misread without a message](bug-unread-qualifiers.md)
- [`up` refused a released data directory whose site has `NULL` masts](bug-up-refuses-released-null-masts.md)
- [`up` skipped counts after a backup or a copy](bug-up-resumes-by-modification-time.md)
- [An upgrade stops a region that has a dead node](bug-upgrade-stops-region-with-dead-node.md)
- [A running total of 8 bits was archived as counts](bug-wrapping-total-as-counts.md)

### The desk and the console

- [An acceptance was refused after 128 estimates](bug-accept-refuses-thinned-estimate.md)
- [A known source quieted a second source after the first was accepted](bug-accepted-source-frees-count.md)
- [A console test failed in about 1 run of 10](bug-acknowledge-test-race.md)
- [An acknowledged alarm lost its signal without a sound](bug-acknowledged-loss-is-silent.md)
- [After a resume, a lost threat was on one desk only until its region was clear](bug-active-lost-threat-on-one-desk.md)
- [A webhook that was added during an alarm was not told of it](bug-added-webhook-not-told.md)
- [An alarm was dated by its arrival at the desk](bug-alarm-dated-by-arrival.md)
- [`alarm` with the reason `gathering_evidence`](bug-alarm-with-undecided-reason.md)
- [An alarm without readings looked live](bug-alarm-without-readings-looks-live.md)
- [No desk sent an all-clear while a neighboring region had an unrelated incident](bug-all-clear-held-for-unrelated-neighbor.md)
- [An outdated all-clear followed the peer's escalated alarm](bug-all-clear-ignores-unheard-region.md)
- [One attached spectrum broke its upload and every package](bug-attached-spectrum-breaks-package.md)
- [`audit` rejected an alarm that a split passed on](bug-audit-after-split.md)
- [`audit` crashed on an alarm whose sources were cited under two clock corrections](bug-audit-fails-on-two-corrections.md)
- [`audit` learned a departed source as background](bug-audit-learns-departed-source.md)
- [`audit` learned a source that arrived in an outage as background](bug-audit-learns-source-with-late-onset.md)
- [`audit --nodes` reported a mismatch from a copy that was still being repaired](bug-audit-of-repairing-copy.md)
- [`audit` rejected intact alarms, or could not run](bug-audit-rejects-intact-alarms.md)
- [`audit` disputed a correct alarm after an accepted source had left](bug-audit-subtracts-departed-source.md)
- [`audit --nodes` reported a mismatch when a neighbor's copy was absent](bug-audit-without-neighbor-mismatch.md)
- [A desk learns the past before the present](bug-backlog-delays-alarm.md)
- [A reader of the log gets an alarm after a desk's backlog](bug-backlog-delays-stream.md)
- [A blank finding overruled a real one](bug-blank-finding-overrules.md)
- [`clear` on readings over 20 s old](bug-clear-on-old-evidence.md)
- [`clear` lasted up to 48 s after 60% of the detectors fell silent](bug-clear-while-half-silent.md)
- [A click as the queue reordered opened another incident](bug-click-opens-another-incident.md)
- [A closed inspection item hid a further fault of its detector](bug-closed-item-hides-further-fault.md)
- [A returning desk announced a closed visit as opened](bug-closed-visit-announced-as-opened.md)
- [The notice of an overruled record vanished](bug-conflict-notice-vanishes.md)
- [The console said "There is no region undefined"](bug-console-address-without-id.md)
- [The console discarded what an operator had entered](bug-console-discards-unsent-input.md)
- [A console dropped an alarm when its desk restarted without that decision](bug-console-drops-alarm-of-lagging-desk.md)
- [Smaller faults of the console's pages](bug-console-pages-omit-or-mislead.md)
- [The console said "Note saved" and stored nothing](bug-console-reuses-old-key.md)
- [Small faults of the console](bug-console-small-faults.md)
- [The console stopped polling after one refused request](bug-console-stops-after-refusal.md)
- [A correction moved the closing time, and blanked the finding](bug-correction-moves-closing.md)
- [Coverage stayed too high under `clear`](bug-coverage-frozen-under-clear.md)
- [A registration was revoked for an older one that its author had seen](bug-covering-registration-revoked.md)
- [A restarted desk's `X-Cursor` was behind its statuses](bug-cursor-behind-statuses.md)
- [The most dangerous incident was on neither the banner nor the list](bug-dangerous-incident-hidden.md)
- [`--data` overrode `--url`](bug-data-directory-overrides-url.md)
- [A desk adopted the files that another site had left](bug-desk-adopts-foreign-files.md)
- [A desk's start was quadratic in the number of regions](bug-desk-start-is-quadratic.md)
- [Details omitted decisions without saying so](bug-details-omit-decisions-silently.md)
- [Unsent text passed to the next person](bug-drafts-pass-to-next-person.md)
- [An edit of a known source silenced alarms that nobody had named](bug-edit-covers-unnamed-incidents.md)
- [An edit of a known source undid a colleague's](bug-edit-undoes-colleagues-edit.md)
- [A revoked login finished its requests, and the shared token could sign as anyone](bug-ended-or-shared-token-acts.md)
- [A restarted desk escalated an acknowledged alarm](bug-escalation-of-acknowledged-alarm.md)
- [A lagging desk sent no status to a reader that was ahead](bug-event-stream-hides-outage.md)
- [A restarted desk understated the evidence age](bug-evidence-age-after-desk-restart.md)
- [Evidence packages are incomplete](bug-evidence-starves.md)
- [An exercise was announced as Actual by a desk that missed it, and during a rollout](bug-exercise-announced-as-actual.md)
- [The console moved a finished run to the present](bug-finished-run-misdated.md)
- [A moving source's old position was shown as live](bug-frozen-position-shown-as-live.md)
- [A record from a fast clock keeps an all-clear last](bug-future-record-keeps-all-clear-last.md)
- [A half-silent region was never unwatched](bug-half-silent-region-not-unwatched.md)
- [The handover omitted notes and a quarantined detector](bug-handover-omits-notes.md)
- [The handover omitted records that no longer stand](bug-handover-omits-void-records.md)
- [`clear` showed the coverage of the decision that ended it](bug-health-overtakes-decision.md)
- [An incident's history showed another incident's acceptance](bug-history-shows-another-incidents-acceptance.md)
- [A huge integer in a revision gave HTTP 500](bug-huge-integer-in-revision.md)
- [A desk with a hung disk showed no alarm and no fault](bug-hung-desk-disk.md)
- [An incident's counts were absent at a moved detector](bug-incident-counts-absent-after-move.md)
- [Three sources stayed quiet under a `source_count` of 2](bug-known-count-ignores-rises.md)
- [Known sources began and ended by a desk's clock](bug-known-source-dated-by-desk-clock.md)
- [A known source quieted a visit from before its hours](bug-known-source-quiets-earlier-visit.md)
- [A console ignored all news of an incident while its desk lagged](bug-lagging-console-freezes-incident.md)
- [A lagging desk drops markers, and sends an old position](bug-lagging-desk-outputs.md)
- [A late record from a cut-off desk escalated at once](bug-late-record-escalates-at-once.md)
- [A known source's limits were applied to incidents that it had nothing to do with](bug-limits-applied-beyond-their-subject.md)
- [Lost signals hid a live alarm, and off-view markers hid each other](bug-lost-signals-lead-the-banner.md)
- [After a resume, a threat was a threat on one desk only](bug-lost-threat-on-one-desk.md)
- [An escalated alarm fell silent when a further source arrived](bug-merge-silences-count-alarm.md)
- [The all-clear of a moving source spread to the alarm that it joined](bug-merge-spreads-all-clear.md)
- [A merged id's all-clear was the last notice about a live threat](bug-merged-all-clear-arrives-last.md)
- [The all-clear of a merged id was never withdrawn](bug-merged-all-clear-not-withdrawn.md)
- [A merged id's Threat stayed the receiver's last notice](bug-merged-ids-notice-stays-last.md)
- [A desk without contact showed reports that never came](bug-no-contact-looks-like-a-start.md)
- ["Not seen since" gave the time of the decision](bug-not-seen-since-is-late.md)
- [Revoking an earlier release's acceptance of a border source opened further ids](bug-old-acceptance-opens-ids.md)
- [A restarted desk served an older sequence](bug-older-sequence-after-desk-restart.md)
- [One click answered two confirmations](bug-one-click-answers-two-questions.md)
- [One interrupted region hid a shower over nineteen](bug-one-interruption-hides-rain.md)
- [One request, repeated at the other desk, made two acceptances](bug-one-request-two-acceptances.md)
- [Outlines in another projection were ignored](bug-outline-crs-ignored.md)
- [An overloaded desk polled more, and its streams fell silent](bug-overloaded-desk.md)
- [An overruled registration closed an unanswered alarm](bug-overruled-registration-closes-alarm.md)
- [A lagging desk's own all-clear followed its peer's alarm](bug-own-all-clear-follows-alarm.md)
- [A restarted desk stopped retrying its own all-clear](bug-own-all-clear-not-retried.md)
- [Downloads that read steadily were cut off](bug-parallel-downloads-cut-off.md)
- [A fourth tab of the console could fail to finish loading](bug-print-styles-never-load.md)
- [The all-clear of a moving source held after it parked and stepped up](bug-parked-source-keeps-all-clear.md)
- [A past source could be accepted, and then stayed in alarm](bug-past-source-can-be-accepted.md)
- [The URL of "Other desk" signed in after a sign-out](bug-peer-link-keeps-token.md)
- [A new tab restored a previous name, and a draft was overwritten](bug-peer-tab-restores-name.md)
- [An all-clear that only the other desk had sent was never withdrawn](bug-peers-all-clear-not-withdrawn.md)
- [A patrol's phone lost, repeated and misdated reports](bug-phone-loses-reports.md)
- [Plots in several tabs could take all of the console's connections](bug-plots-in-several-tabs.md)
- [Count plots took every connection of the console](bug-plots-starve-console.md)
- [The console neither sounded nor updated while its Print dialog was open](bug-print-dialog-silences-console.md)
- [`/readings` and `/counts` omitted committed counts](bug-readings-omit-backfill.md)
- [The copy of records started over, and never ended on a slow link](bug-record-copy-starts-over.md)
- [A restart on a full disk lost a record that was answered 202](bug-record-lost-on-full-disk.md)
- [A refilled desk sent `opened` for a closed incident](bug-refilled-desk-opens-closed-incident.md)
- [A registration outlasted a threat, or a stricter registration](bug-registration-beside-threat.md)
- [The alert on rejected frames followed nodes, not rejections](bug-rejected-frames-alert.md)
- [Renaming a known source made an acknowledged alarm escalate](bug-rename-voids-acknowledgement.md)
- [A file that was sent again to the other desk was confirmed, but not stored](bug-repeated-upload-lost.md)
- [The incident report contradicted itself](bug-report-contradicts-itself.md)
- [A threat that was resolved during a partition left a registration in force](bug-resolved-threat-keeps-registration.md)
- [Resolving a threat struck out its finding](bug-resolved-threat-struck-through.md)
- [A restart on a full disk restarted the escalation timeout](bug-restart-drops-escalation.md)
- [After a desk restart, Handover and History omitted new records](bug-restart-keeps-stale-pages.md)
- [A desk restart postponed, undid or repeated an escalation](bug-restart-resets-alarm-time.md)
- [A desk on a new disk denied an open threat](bug-restored-desk-denies-incident.md)
- [A restored desk's threat was confirmed, but its peer dropped it](bug-restored-desk-reuses-key.md)
- [A restored desk serves its backup as the present](bug-restored-desk-serves-older-sequence.md)
- [A retired detector was recorded as recovered](bug-retired-detector-recorded-as-recovered.md)
- [A request that was retried at the other desk split the desks](bug-retried-request-splits-desks.md)
- [A returning desk took an action of a revoked login](bug-returning-desk-accepts-revoked-login.md)
- [A restarted desk paged for a visit that had closed while it was down](bug-returning-desk-pages-closed-visit.md)
- [A desk that returned from a pause revoked a valid acceptance](bug-returning-desk-revokes-acceptance.md)
- [A desk that had been down revoked a valid registration](bug-returning-desk-revokes-registration.md)
- [A known source quieted a threat that returned under a new id](bug-returning-threat-is-explained.md)
- [A violation that ended and returned was not escalated](bug-returning-violation-not-escalated.md)
- [One key for different requests left each desk without the other's record](bug-reused-key-drops-record.md)
- [A restored desk's reused key undid a Resolved](bug-reused-key-undoes-resolution.md)
- [Revoking an acceptance reopened a lane's closed visits](bug-revoked-acceptance-reopens-visits.md)
- [After a clock correction, a known source hid a further one](bug-rise-compared-with-site-time.md)
- [One bad page lost every later operator record](bug-salvage-stops-at-bad-page.md)
- [A search matched hidden ids, and a refused one left the old rows](bug-search-matches-hidden-ids.md)
- [A search for an id matched longer ids](bug-search-matches-id-suffix.md)
- [An incident's second alarm was not escalated](bug-second-alarm-not-escalated.md)
- [A second handover signature stored nothing and kept the name](bug-second-signature-ignored.md)
- [Silent detectors were shown as an interruption](bug-silent-detectors-called-interruption.md)
- [A simulated incident was sent as Actual](bug-simulated-incident-sent-as-actual.md)
- [After a split, an incident named the wrong place](bug-split-renames-incident-place.md)
- [A restarted desk sent AllClear for a live alarm](bug-stale-all-clear-after-restart.md)
- [Old health was served as current](bug-stale-health-served-as-current.md)
- [An all-clear followed an alarm that the peer had sent since its last report](bug-stale-peer-report-releases-all-clear.md)
- [After a step back, another region's rise or visit stayed quiet](bug-step-back-hides-other-region.md)
- [Two desks kept different copies of one automatic revocation](bug-system-records-diverge.md)
- [An unanswered alarm went quiet when its track was thinned](bug-thinned-track-forgets-violation.md)
- [Two concurrent registrations with equal limits both stood](bug-tied-registrations-both-stand.md)
- [Unread connections took memory without a bound](bug-unbounded-connections.md)
- [No `replacement` for a decision that a resume committed](bug-uncommitted-decision-not-replaced.md)
- ["Only on this desk" disappeared from a record without a copy](bug-uncopied-record-loses-mark.md)
- [A class that was never measured counted as the required one](bug-unmeasured-class-counts-as-required.md)
- [An Unverified card stood over an alarm, and took any number of acceptances](bug-unverified-card-over-alarm.md)
- [One unverified circle was listed twice](bug-unverified-circle-listed-twice.md)
- [An outage that worsened read as watched](bug-unwatched-resets.md)
- [An upgraded desk ignored what operators did at the other](bug-upgrade-drops-old-desks-records.md)
- [Upgrading a desk closed a live alarm](bug-upgrade-spreads-acceptance.md)
- [`status --wait-s` passed while a replaced node lacked its archive](bug-wait-passes-without-archive.md)
- [`watch` never found a desk on a new port](bug-watch-keeps-old-url.md)
- [`watch` left replacements out of its output](bug-watch-omits-replacements.md)
- [A second known source took over an incident without asking](bug-wider-registration-takes-over.md)

### Files, planning and tools

- [A 12-hour clock without AM or PM was read as an outage](bug-12-hour-clock-read-as-outage.md)
- [`audit` rejected an intact alarm after a counter's fault](bug-audit-learns-misreports.md)
- [`replay` omitted a fault between two health samples](bug-brief-fault-not-listed.md)
- [Adjacent loggers that are briefly noisy alarmed (partly fixed)](bug-briefly-noisy-loggers-alarm.md)
- [A cluster of detectors set a region's spacing](bug-cluster-sets-spacing.md)
- [Checks of competing columns refused or misread ordinary files](bug-consistent-columns-refused.md)
- [Coordinates in feet were read as meters](bug-coordinates-in-feet.md)
- [Of two id columns in a count table, the wrong one was read](bug-count-id-columns-conflict.md)
- [`coverage --counts` took the wrong first minutes](bug-coverage-head.md)
- [`coverage --counts` did not list a source that arrived during the counts](bug-coverage-masks-arriving-source.md)
- [`coverage --counts` averaged misreported counts](bug-coverage-of-misreported-counts.md)
- [`coverage` left out declared land beyond the regions](bug-coverage-omits-declared-land.md)
- [`coverage --counts` omitted a standing source if counters misreported](bug-coverage-omits-source-beside-faults.md)
- [A later part of a CSV value could start a formula](bug-csv-formula-inside-a-note.md)
- [Every CSV file hung the program on Debian 12's Python](bug-csv-hangs-on-older-python.md)
- [Rows without a measuring time took the median of other files](bug-duration-from-another-file.md)
- [Percentages without their unit were read as efficiency factors](bug-efficiency-percent-without-unit.md)
- [`export` did not say that counts had expired](bug-export-hides-expired-counts.md)
- [A file's name was taken for the detector, against its directory](bug-file-name-as-detector.md)
- [Rows with an optional last field were skipped](bug-flagged-rows-skipped.md)
- [`generate` overwrote a user's site](bug-generate-overwrites-site.md)
- [A `Grand Total` row was a detector](bug-grand-total-as-detector.md)
- [A revision hung, or planned links beyond the radios' range](bug-group-without-head.md)
- [An unquoted `1,523` was read as 1 if the last column was empty](bug-grouped-number-shifts-row.md)
- [An interrupted revision lost its list of restarts](bug-interrupted-revision-loses-restarts.md)
- [A change of the logging interval by half or less was not noticed](bug-interval-change.md)
- [A linked directory of logs was neither read nor listed](bug-linked-directory-skipped.md)
- [Weeks of calibration counts exhausted the memory, and left a plan without a calibration](bug-long-calibration-exhausts-memory.md)
- [One long cell froze both desks](bug-long-cell-freezes-desk.md)
- [The unit in the header of a `--column` height or efficiency was ignored](bug-mapped-column-unit-ignored.md)
- [A minute log was read from its last seconds](bug-minute-log-read-as-seconds.md)
- [Net counts were read beside gross ones](bug-net-counts-read.md)
- [A yard column with NULL was ignored](bug-null-yards-ignored.md)
- [Numbers in a time column were read as seconds whatever they meant](bug-numeric-clock-as-seconds.md)
- [A UTC offset in minutes was read as hours and minutes](bug-offset-in-minutes.md)
- [A revision reset what it did not state](bug-partial-config-resets-settings.md)
- [A placeholder in the mast column made the site one witness](bug-placeholder-mast.md)
- [`plan --counts` was silent on a source that arrived during the counts](bug-plan-silent-on-arriving-source.md)
- [Real detectors kept the backgrounds of simulated ones](bug-real-detectors-keep-simulated-levels.md)
- [Removing the first desk renumbered the second](bug-removing-a-desk-renumbers-the-other.md)
- [Repeated timestamps were excused or refused by the wrong rule](bug-repeated-seconds.md)
- [The documented node replacement could not be completed](bug-replacement-wait-cannot-pass.md)
- [`replay` hid a source in its calibration, and called healthy detectors faulty](bug-replay-hides-calibration-source.md)
- [The replay report's shares and positions misled](bug-replay-shares-mislead.md)
- [The rerun of an interrupted replacement revoked the key that the detectors used](bug-rerun-revokes-key-in-use.md)
- [`restore` kept whatever file was already there](bug-restore-skips-existing-files.md)
- [A split retired detectors, and a retirement left a node without links](bug-revision-cuts-off-detectors-or-nodes.md)
- [A revision without the height column reset the heights](bug-revision-resets-heights.md)
- [A rollout cut off the detectors that awaited their restart](bug-rollout-cuts-off-detectors.md)
- [Rounded counts per minute were read as sums](bug-rounded-cpm-as-sums.md)
- [A row number was read as the detector's id](bug-row-number-read-as-id.md)
- [A sample number was read as the count](bug-sample-number-read-as-count.md)
- [`CPS: 1 523 OK` was read as 1](bug-serial-group-before-a-word.md)
- [A serial number in a file's name was read as its date](bug-serial-number-read-as-date.md)
- [Rows that lacked a cell shifted the columns after it](bug-short-rows-shift-columns.md)
- [Loggers side by side got the first one's times](bug-side-by-side-loggers.md)
- [Seven small faults of the tools and the desk](bug-small-faults-of-tools.md)
- [A sorted hosts file gave nodes each other's positions](bug-sorted-hosts-file-swaps-nodes.md)
- [A wide column with a value in every second row got the rows' interval](bug-sparse-wide-column.md)
- [Spectrum files were misread without a message](bug-spectrum-files-misread.md)
- [Stored readings were reported absent, left out of `export`, or never delivered](bug-stored-readings-reported-absent.md)
- [`replay` gave one of two sources the strength of both](bug-summary-keeps-sum-of-sources.md)
- [The replay summary understated sources in 60 s rows](bug-summary-understates-strength.md)
- [A threat was called harmless, or absent](bug-threat-called-harmless-or-absent.md)
- [Ticks of 100 ns were taken for Unix nanoseconds](bug-ticks-read-as-nanoseconds.md)
- [A count file that does not state its conventions can be misread (open)](bug-undeclared-file-conventions-misread.md)
- [A file without a unit took that of the detector's other files](bug-unit-from-another-file.md)
- [A time zone that was not recognized was dropped silently](bug-unknown-time-zone-dropped.md)
- [The time of an upload was read as that of its reading](bug-upload-time-read.md)
- [A logger's uptime column was preferred to its timestamps](bug-uptime-column-wins.md)
- [Count files with two meanings](bug-varying-sample-count-read.md)

### Other defects

- [A kernel cache could crash every process that loaded it](bug-cached-kernels-share-symbols.md)
- [One chance reading named a healthy detector faulty](bug-chance-reading-names-fault.md)
- [Cleaning drops some true rows and keeps some corrupt ones (open)](bug-cleaning-errors.md)
- [Sources within 1.8 spacings shared an incident, and a faint one beside a stronger one was silent (partly fixed)](bug-close-sources-share-incident.md)
- [One bit of an index hid acknowledged readings](bug-damaged-segment-index.md)
- [Healthy loggers lost rows, and were listed as silent](bug-healthy-rows-dropped.md)
- [One inaccessible directory refused all logs](bug-inaccessible-directory-refuses-logs.md)
- [The rerun of an interrupted split divided the region again](bug-interrupted-split-repeats.md)
- [Limits in the manual that break a promise](bug-limits-that-break-promises.md)
- [The manual contradicted itself, or promised less than was required (texts corrected, limits open)](bug-manual-promised-less.md)
- [An incident that had merged into an unheard region's id neither escalated nor took an action](bug-merged-incident-ignores-actions.md)
- [A region whose counters all sent 0 was not unwatched](bug-misreporting-region-not-unwatched.md)
- [A region that an earlier release split off cited its parent's readings](bug-old-split-keeps-citation.md)
- [Three incompatible releases were all version 0.1.0](bug-one-version-for-all-formats.md)
- [Recorded counts that are piped into `detector` are sent as Actual (open)](bug-piped-counts-sent-as-actual.md)
- [The planted `fsync` bug lost nothing at its one power cut](bug-planted-fsync-bug-depends-on-phase.md)
- [After a restart of all nodes with wrong clocks, readings could be dated a second off](bug-restart-time-a-second-early.md)
- [After `resume` a region was blind for 0.6 s for each lost decision](bug-resume-blinds-region.md)
- [A revocation opened a second incident at a border](bug-revocation-opens-second-id.md)
- [A seed's frames depended on the garbage collector](bug-simulation-depended-on-garbage-collection.md)
- [Known sources that rose in one second were not all updated (partly fixed)](bug-simultaneous-rises-missed.md)
- [A split region kept an incident in the part that it had given away](bug-split-parent-keeps-incident.md)
- [Promises and targets that are still missed (open)](bug-targets-still-missed.md)
- [`make test` started a worker for each core under a CPU quota](bug-tests-ignore-cpu-quota.md)
- [A viewer read the logins through `/api/records`](bug-viewer-reads-logins.md)
