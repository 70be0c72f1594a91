"""Turns tracks, neighbors' reports, acceptances and logged decisions into incident events."""

import math
from weakref import WeakKeyDictionary

from gammamesh.engine.arrays import NEVER_S
from gammamesh.engine.background.history import Fit
from gammamesh.engine.background.readings import PAGE_S
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.acceptances import is_unchanged
from gammamesh.engine.incidents.association import (
    BORDER_REACH,
    GRACE_S,
    LATE_S,
    MAX_STRENGTH_RATIO,
    MAX_UNTRACKED_S,
    OWNER_TIMEOUT_S,
    SETTLING_S,
    Ownership,
    is_separate,
)
from gammamesh.engine.incidents.identity import IncidentRegistry
from gammamesh.engine.incidents.lifecycle import (
    END_EVENTS,
    LISTED_STATES,
    Event,
    Incident,
    State,
    apply_event,
    get_rank,
)
from gammamesh.engine.incidents.neighbors import Neighbors
from gammamesh.engine.incidents.trails import TRAIL_S, Segment, extend_trail
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.continuation import list_successors
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.engine.tracking.tracker import Tracker, is_late
from gammamesh.model.decision import Decision, Source
from gammamesh.model.site import RegionLayout

CONFIRMATION_DELAY_S = 20
"""[spec] A track with incomplete readings waits this long for them: twice a failover."""
REACQUISITION_S = 20
"""[tuned] A moving source stays listed this long after its track, for any region to find it.
A track that may have done so has MERGE_TIMEOUT_S to continue its id."""
PAST_LISTING_S = 2 * GRACE_S
"""[spec] A source that had left stays listed this long, so that its neighbors hear of it."""
REVISION_S = 45
"""[spec] The estimate is published again at this age, before an operator acts on it."""
MERGE_TIMEOUT_S = 3 * GRACE_S
"""[spec] A neighbor has merged its duplicate by then: a round trip of reports, and one spare."""
RECHECK_S = 2
"""[spec] The review interval while an incident waits for a timeout."""
MEMORY_S = PARAMETERS.history_s
"""An ended source is remembered while late readings can show it again."""
ID_MEMORY_S, MAX_REMEMBERED_COUNT = 86_400, 4
"""[spec] A faint source that rain hides can be found again in the next dry hours, with its old
onset. So the newest ended ids are kept for a day; each adds about 100 bytes to a snapshot."""
MAX_TRAIL_COUNT = 64
"""[spec] Of the ended incidents that are kept for their trails, which no snapshot holds."""
MAX_SUSPECT_AGE_S = PARAMETERS.slow_deadline_s
"""A new leader still alarms on a source that left this long ago, if its predecessor did not."""
MAX_BORDER_REACH = 2.0
"""[tuned] In spacings: a moving or poorly located source this far outside may be inside."""


def _had_left(track: Track, record: Source) -> bool:
    """Return whether the source of the ended `track` had left when the region found it."""
    return record.last_s < track.found_s - LATE_S or track.ended_s == track.found_s


class Incidents:
    """`has_pending_reports` is set while reports wait for `apply_neighbor_reports`."""

    def __init__(
        self,
        layout: RegionLayout,
        geometry: Geometry,
        state: EngineState,
        tracker: Tracker,
        registry: IncidentRegistry,
    ) -> None:
        self._geometry, self._state, self._tracker = geometry, state, tracker
        self._registry = registry
        self.is_remote, self.merge_tracks = self._registry.is_remote, self._registry.merge_tracks
        self._ownership = Ownership(layout, geometry, state)
        self.neighbors = Neighbors(layout, geometry, state)
        self._queued_decisions: list[Decision] = []
        self._leaving_s: WeakKeyDictionary[Incident, int] = WeakKeyDictionary()
        self._contested_s: WeakKeyDictionary[Incident, int] = WeakKeyDictionary()
        self._shared_s: WeakKeyDictionary[Incident, int] = WeakKeyDictionary()
        self._references: WeakKeyDictionary[Incident, Source] = WeakKeyDictionary()
        """The newest established record of each incident. One of a standing source is preferred."""
        self._region = layout.region
        self.has_pending_reports = any(incident.report for incident in state.incidents)

    # Queries about a track

    def has_incident(self, track: Track) -> bool:
        return self._registry.get_incident(track).id is not None

    def is_published(self, track: Track) -> bool:
        return self._registry.get_incident(track).record is not None

    def is_withdrawn(self, track: Track) -> bool:
        """Return whether the log or a neighbor has ended this source's incident.

        A source that has been accepted as background, here or by a neighbor, is still present.
        """
        estimate = track.estimate
        is_ended = self._registry.get_incident(track).state is State.ENDED
        return is_ended and not (
            self.is_accepted(track) or self.neighbors.is_accepted(estimate.point, estimate.radius_m)
        )

    def is_revisable(self, track: Track) -> bool:
        """Return whether only late readings showed `track`, and its incident has not ended."""
        is_open = self._registry.get_incident(track).state in (State.SUSPECT, *LISTED_STATES)
        return is_open and is_late(track)

    def get_report(self, track: Track) -> Source | None:
        """Return this source's record in a neighbor's newest decision."""
        return self._registry.get_incident(track).report

    def is_accepted(self, track: Track) -> bool:
        """Return whether an operator has accepted this source, as it is now, as background."""
        return self._registry.find_acceptance(self._registry.get_incident(track)) is not None

    def is_frozen(self, track: Track) -> bool:
        """Return whether an accepted source keeps its estimate, so that it absorbs no other one.

        One that was found again after its acceptance first needs a final estimate.
        """
        is_seen = self._registry.get_incident(track).source is not None
        return self.is_accepted(track) and (is_seen or self._tracker.is_final(track))

    def find_border_source(self) -> Incident | None:
        """Return a source that this region does not list but that may lie inside it."""
        for track in self._state.tracks:
            incident = self._registry.get_incident(track)
            reach = min(track.estimate.radius_m / self._geometry.spacing_m, MAX_BORDER_REACH)
            reach = MAX_BORDER_REACH if incident.moving_source else reach
            is_open = incident.live_track or self._is_waiting(incident)
            is_near = self._ownership.measure_outside(track) < reach
            if is_open and is_near and not self.is_accepted(track):
                return incident
        return None

    # The log and the neighbors

    def queue_decision(self, decision: Decision, fit: Fit | None) -> None:
        """Apply the logged `decision` once the engine is at its time."""
        self._queued_decisions.append(decision)
        self.dequeue_due_reports(fit)

    def get_due_s(self) -> int:
        times_s = [self.neighbors.get_due_s(), *(item.time_s for item in self._queued_decisions)]
        return 0 if self.has_pending_reports else min(times_s)

    def get_recheck_s(self) -> int:
        """Return when the next timeout of an incident needs a review."""
        is_waiting = any(
            self._is_waiting(item) or (item.state in LISTED_STATES and not item.live_track)
            for item in self._state.incidents
        )
        return self._state.time_s + RECHECK_S if is_waiting else NEVER_S

    def dequeue_due_reports(self, fit: Fit | None) -> None:
        """Take the queued decisions and reports that are due."""
        time_s = self._state.time_s
        while self._queued_decisions and self._queued_decisions[0].time_s <= time_s:
            self.apply_decision(self._queued_decisions.pop(0), fit)
        self.has_pending_reports |= self.neighbors.dequeue_due_reports()

    def apply_decision(self, decision: Decision, fit: Fit | None) -> None:
        """Make the sources of `decision`, which is this region's newest, the records."""
        incidents = self._state.incidents
        omitted = [incident for incident in incidents if incident.record]
        listed: list[Incident] = []
        # Survivors take their tracks first, because a merged incident's may be only a fringe.
        for source in sorted(decision.sources, key=lambda source: source.merged_into is not None):
            incident = self._registry.get_named_incident(source.incident)
            if source.merged_into is not None:
                self._registry.merge_incident(
                    incident, self._registry.get_named_incident(source.merged_into)
                )
            else:
                self._registry.follow_record(incident, source, listed, fit)
                incident.acceptance_key = None
                self._apply(incident, Event.CONFIRMED)
            incident.remember_source(source, is_opening=incident.record is None)
            incident.record = source
            self._update_reference(incident, source)
            listed.append(incident)
        # A merge can leave a report without its incident.
        self.has_pending_reports |= any(i.report and i.state is State.MERGED for i in incidents)
        ended = {item.incident: item for item in decision.ended}
        for incident in omitted:
            if incident not in listed:
                if incident.record and incident.state is not State.MERGED:
                    # A follower may have found the stay only after the decision that listed it.
                    self._registry.match_past_record(incident, incident.record)
                incident.record = None
                if item := ended.get(incident.id or ""):
                    incident.acceptance_key = item.acceptance_key
                    self._apply(incident, END_EVENTS[item.reason])
                elif incident.state in LISTED_STATES and not self._registry.find_acceptance(
                    incident
                ):
                    self._apply(incident, Event.VANISHED)  # a released log, or a skipped decision

    def _update_reference(self, incident: Incident, record: Source) -> None:
        """A first estimate may be that of a fringe, and so may a vague or one-sided one."""
        spacing_m, known = self._geometry.spacing_m, self._references.get(incident)
        outside_m = self._geometry.get_distance_outside_m((record.x_m, record.y_m))
        is_located = record.radius_m < spacing_m and outside_m < BORDER_REACH * spacing_m
        # A wide interval overlaps both sources, so it would lead from one to the other.
        is_located &= record.strength_high_cps < MAX_STRENGTH_RATIO * record.strength_low_cps
        found_s = incident.track.found_s if incident.track else NEVER_S
        is_established = is_located and record.last_s >= found_s + SETTLING_S
        if is_established and not (record.is_moving and known and not known.is_moving):
            self._references[incident] = record

    def apply_neighbor_reports(self, fit: Fit) -> None:
        """Match the neighbors' reports with incidents, and track those that this region sees."""
        self.has_pending_reports = False
        previous = {incident: incident.report for incident in self._state.incidents}
        for incident in previous:
            incident.report = None
        # Several neighbors may report one source, but one neighbor's sources are distinct.
        matched: dict[int, list[Incident]] = {region: [] for region in self.neighbors.reports}
        pairs = [
            (source, region)
            for region in self.neighbors.reports
            for source in self.neighbors.reports[region]
        ]
        for source, region in sorted(pairs, key=lambda pair: get_rank(pair[0].incident)):
            incident = self._registry.match_report(source, matched[region], fit)
            matched[region].append(incident)
            if incident.report is None or (
                incident.id == source.incident and source.last_s > incident.report.last_s
            ):
                incident.report = source
        for incident in list(self._state.incidents):
            if (report := incident.report) and report != previous.get(incident):
                self._registry.follow_report(incident, report, previous.get(incident), fit)
            self._apply_report(incident)

    # Each review

    def update(self) -> None:
        """Apply the events of the tracks and acceptances, and forget what has long ended."""
        state = self._state
        self.has_pending_reports |= self._registry.needs_matching
        self._registry.needs_matching = False
        for source in self.neighbors.pop_ended_sources():
            self._registry.remember_ended(source)
        for track in state.tracks:
            self._registry.get_incident(track)
        for incident in list(state.incidents):
            if incident.track and incident.track not in state.tracks:
                incident.track = None
            if incident.suspicion is None:
                self._extend_trail(incident)
                self._apply_acceptance(incident)
                self._apply_track(incident)
                self._apply_report(incident)
        self.forget_ended()

    def assign_ownership(self, fit: Fit | None) -> None:
        """Open, continue and release incidents. Only a leader does; a follower has the log."""
        self.neighbors.start_leading()
        while self._queued_decisions:
            self.apply_decision(self._queued_decisions.pop(0), fit)
        self.update()
        for incident in list(self._state.incidents):
            if original := self._registry.find_original(incident):
                self._registry.merge_incident(incident, original)
            elif predecessor := self._registry.find_predecessor(incident):
                self._registry.continue_incident(predecessor, incident)
        for incident in list(self._state.incidents):
            if self._is_merge_overdue(incident):
                self._registry.yield_to_report(incident)
            elif self._is_id_shared(incident):
                self._registry.split_incident(incident)
            elif self._has_slipped(incident):
                self._registry.replace_incident(incident)
        for incident in self._state.incidents:
            if incident.state in LISTED_STATES:
                if self._is_released(incident):
                    self._apply(incident, Event.RELEASED)
            elif self._is_confirmed(incident):
                self._apply(incident, Event.CONFIRMED)

    def _apply(self, incident: Incident, event: Event) -> None:
        apply_event(incident, event, self._state.time_s)

    def _extend_trail(self, incident: Incident) -> None:
        """Add the newest estimates. That of a standing source holds while its detectors read."""
        track, source, end_s = incident.track, incident.source, self._state.time_s + 1
        segments = []
        if source and (incident.record or incident.report or not incident.trail):
            point = source.x_m, source.y_m
            segments.append(Segment(source.first_s, source.last_s, point, source.radius_m))
        if track and track.citation and (incident.live_track or incident.state is not State.ENDED):
            first_s = track.first_s if track.changed_s == track.first_s else track.citation.first_s
            segments.append(Segment(first_s, track.last_s, *track.estimate[:2]))
        if track and end_s % PAGE_S == 0 and self._tracker.is_in_view(track):
            segments.append(Segment(end_s - PAGE_S, end_s - 1, *track.estimate[:2]))
        for segment in segments:
            extend_trail(incident.trail, segment, self._geometry.spacing_m)

    def _apply_acceptance(self, incident: Incident) -> None:
        if acceptance := self._registry.find_acceptance(incident):
            incident.acceptance_key = acceptance.key
            if incident.state in LISTED_STATES:
                self._apply(incident, Event.ACCEPTED)
        elif incident.state is State.ACCEPTED:
            key, incident.acceptance_key, track = incident.acceptance_key, None, incident.live_track
            withdrawn = None if key is None else self._state.acceptances.get(key)
            if track and withdrawn and is_unchanged(track, withdrawn):
                self._apply(incident, Event.REVOKED)
                return
            if track:  # it has grown or moved, so it is a new incident
                self._registry.add_incident(track=track)
                incident.track = None
            self._apply(incident, Event.VANISHED)
        else:
            incident.acceptance_key = None

    def _apply_track(self, incident: Incident) -> None:
        track, time_s = incident.track, self._state.time_s
        if incident.state is State.SUSPECT:
            if track is None or (track.ended_s or time_s) < time_s - MAX_SUSPECT_AGE_S:
                self._apply(incident, Event.VANISHED)
        elif incident.state in LISTED_STATES and track and incident.live_track:
            self._apply(
                incident, Event.FADED if self._tracker.is_fading(track) else Event.RECOVERED
            )
        elif incident.state in LISTED_STATES:
            ended_s = track.ended_s if track and track.ended_s else incident.since_s
            record, end_s = incident.record, 0
            if record and record.is_moving:
                speed_m_s = math.hypot(*record.velocity_m_s)
                found = track and list_successors(self._geometry, self._state, track, speed_m_s)
                merged_s = [other.started_s + MERGE_TIMEOUT_S for other in found or ()]
                end_s = min([ended_s + REACQUISITION_S, *merged_s])
            elif record and track and _had_left(track, record):
                if self.is_revisable(track) and self._tracker.is_awaiting_readings(track):
                    self._apply(incident, Event.RECOVERED)
                listed_s = time_s if incident.state is State.OPEN else incident.since_s
                end_s = listed_s + PAST_LISTING_S
            is_lost = time_s >= end_s
            self._apply(incident, Event.VANISHED if is_lost else Event.FADED)

    def _apply_report(self, incident: Incident) -> None:
        if incident.report and not incident.record:
            self._apply(incident, Event.REPORTED)
        elif incident.state is State.REMOTE and not incident.report:
            if survivor := self._registry.find_reported_survivor(incident):
                self._registry.merge_incident(incident, survivor)
            self._apply(incident, Event.VANISHED)

    def forget_ended(self, *, has_trails: bool = True) -> None:
        """Remove the tracks that have long ended, and the incidents that nothing can continue.

        With `has_trails`, those stay whose source a backfill can still show.
        """
        state, remembered = self._state, []
        for incident in list(state.incidents):
            if incident.state not in (State.ENDED, State.MERGED) or incident.record:
                continue
            if track := incident.track:
                if (track.ended_s or NEVER_S) > state.time_s - MEMORY_S:
                    continue
                state.tracks.remove(track)
                incident.track = None
            age_s = state.time_s - incident.since_s
            if incident.state is State.MERGED or incident.id is None or age_s > ID_MEMORY_S:
                state.incidents.remove(incident)
            elif age_s > MAX_UNTRACKED_S:
                remembered.append(incident)
        remembered.sort(key=lambda incident: -incident.since_s)
        for index, incident in enumerate(remembered):
            is_traced = index < MAX_TRAIL_COUNT and state.time_s < incident.since_s + TRAIL_S
            if index >= MAX_REMEMBERED_COUNT and not (is_traced and has_trails):
                state.incidents.remove(incident)

    def _is_waiting(self, incident: Incident) -> bool:
        """Return whether `incident` has a new track that a region may be about to list."""
        is_new = self._state.time_s <= incident.since_s + CONFIRMATION_DELAY_S
        return is_new and incident.state is State.SUSPECT and incident.track is not None

    def _is_confirmed(self, incident: Incident) -> bool:
        track, time_s = incident.track, self._state.time_s
        if track is None or track.citation is None or self._registry.find_acceptance(incident):
            return False
        # The region that accepted it sees the same detectors, and alarms if it grows or moves.
        is_accepted = self.neighbors.is_accepted(track.estimate.point, track.estimate.radius_m)
        is_other = track.state is TrackState.MOVING or self._ownership.is_certain(track)
        if is_accepted and not (is_other or incident.report):
            return False
        if incident.state is State.SUSPECT:
            is_delayed = track.is_doubtful and time_s < track.found_s + CONFIRMATION_DELAY_S
            if time_s < incident.since_s + MAX_UNTRACKED_S:
                is_delayed = is_delayed or self._registry.may_precede_mover(incident)
            return not is_delayed and self._ownership.should_open(track)
        if track.state is TrackState.ENDED or self._tracker.is_fading(track):
            return False
        if incident.report is not None:
            return self._ownership.should_take_over(track, incident.report)
        # Its incident has ended, so a standing source may be about to end in these counts, too.
        is_settled = track.state is TrackState.MOVING or time_s > incident.since_s + SETTLING_S
        if self._ownership.measure_outside(track) > 0:
            return is_settled and self._ownership.is_orphaned(track)
        return is_settled and track.last_s > incident.since_s

    def _is_merge_overdue(self, incident: Incident) -> bool:
        """Return whether a neighbor keeps a second id for a source outside this region.

        The higher id is the neighbor's to merge, but it may not recognize a one-sided estimate.
        """
        report, track = incident.report, incident.live_track
        first_s = self._contested_s.pop(incident, self._state.time_s)
        if not (report and track and incident.record and incident.state in LISTED_STATES):
            return False
        if report.incident == incident.id or self._ownership.measure_outside(track) <= 0:
            return False
        self._contested_s[incident] = first_s
        return self._state.time_s >= first_s + MERGE_TIMEOUT_S

    def _is_id_shared(self, incident: Incident) -> bool:
        """Return whether this region gives up an id that a neighbor lists for another source.

        The higher region number does so at once, and the lower one after MERGE_TIMEOUT_S.
        """
        report, track = incident.report, incident.live_track
        first_s = self._shared_s.pop(incident, self._state.time_s)
        if not (report and track and incident.record and incident.state is State.OPEN):
            return False
        if report.incident != incident.id or not self._is_separate(track, report):
            return False
        self._shared_s[incident] = first_s
        regions = [key for key, sources in self.neighbors.reports.items() if report in sources]
        is_higher = any(region < self._region for region in regions)
        return is_higher or self._state.time_s >= first_s + MERGE_TIMEOUT_S

    def _has_slipped(self, incident: Incident) -> bool:
        reference = self._references.get(incident)
        if incident.state is not State.OPEN:
            return False
        has_slipped = reference is not None and self._registry.has_slipped(incident, reference)
        return has_slipped or self._registry.has_reentered(incident)

    def _is_separate(self, track: Track, report: Source) -> bool:
        is_own = track.citation is not None and self._ownership.should_open(track)
        return is_own and is_separate(self._geometry, track, report)

    def _should_leave(self, track: Track) -> bool:
        """Return whether another region answers for `track`, although no report has matched it.

        Its detectors may report while it calibrates, so it must list or accept such a source.
        """
        if not self._ownership.should_leave(track):
            return False
        reports = (source for sources in self.neighbors.reports.values() for source in sources)
        return self.neighbors.is_accepted(*track.estimate[:2]) or any(
            self._registry.is_explained(track, report) for report in reports
        )

    def _is_released(self, incident: Incident) -> bool:
        report, track = incident.report, incident.live_track
        first_s = self._leaving_s.pop(incident, self._state.time_s)
        if report is None and track and self._should_leave(track):
            # An owner that has just returned needs time to report, which merges the incident.
            self._leaving_s[incident] = first_s
            return self._state.time_s >= first_s + OWNER_TIMEOUT_S
        if report is None or report.incident != incident.id:
            return False
        if track is None:
            return incident.record is not None
        return not self._is_separate(track, report) and any(
            report in sources
            and self._ownership.should_release(track, incident.record, report, region)
            for region, sources in self.neighbors.reports.items()
        )
