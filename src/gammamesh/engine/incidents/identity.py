"""Gives each source one incident: matches tracks with logged and reported sources, and merges."""

import math
from collections.abc import Callable, Collection

import numpy as np

from gammamesh.engine.arrays import NEVER_S, Floats, Span
from gammamesh.engine.background.history import Fit
from gammamesh.engine.detection.classifier import PEAK_REACH
from gammamesh.engine.detection.fit import Estimate, predict_excess
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents import association
from gammamesh.engine.incidents.acceptances import find_acceptance
from gammamesh.engine.incidents.association import (
    BORDER_REACH,
    GRACE_S,
    LATE_S,
    ONSET_ERROR_S,
    SETTLING_S,
)
from gammamesh.engine.incidents.evidence import convert_to_estimate
from gammamesh.engine.incidents.lifecycle import (
    LISTED_STATES,
    Event,
    Incident,
    State,
    apply_event,
    get_rank,
)
from gammamesh.engine.incidents.trails import extend_trail
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.path import Path
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.continuation import (
    MIN_SPEED_M_S,
    compute_continuation_nats,
    estimate_speed,
    get_required_nats,
)
from gammamesh.engine.tracking.course import Course
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.engine.tracking.tracker import FRINGE_SHARE, Tracker, is_late
from gammamesh.model.decision import Acceptance, Source

MIN_VISIBLE_CPS = 0.2
"""[physics] A neighbor's source that adds less to every detector needs no track."""
MAX_REPORT_MISFIT = 0.1
"""[tuned] A report replaces a track's estimate from this relative squared change of its excess."""
SAME_SOURCE_REACH = 0.7
"""[tuned] In spacings: two tracks that are closer together are one source."""
RESOLUTION_SPACINGS = 0.4
"""[tuned] The same for two that the scene has told apart. A closer one is a rise of the other."""
APPROACH_REACH = 1.0
"""[tuned] In spacings: from this distance on, a neighbor's moving source is followed here too."""
MIN_FOLLOWED_CPS = 1.0
"""[tuned] So is one that adds this much to an own detector. Its mask would hide a target source."""
VAGUE_RADIUS = 2.0
"""[physics] In spacings: an estimate with a larger radius has no usable strength."""


def _is_standing(incident: Incident) -> bool:
    return incident.track is not None and incident.track.state is TrackState.STANDING


def _convert_to_course(source: Source) -> Course:
    point, time_s = (source.x_m, source.y_m), source.last_s + 1
    return Course(point, source.radius_m, source.velocity_m_s, source.strength_cps, time_s, time_s)


def _were_both_seen(incident: Incident, track: Track) -> bool:
    """Return whether `track` stood in the counts less the source of `incident`."""
    other, source = incident.track, incident.source
    if other is None or source is None or track.state is not TrackState.STANDING:
        return False
    is_live = track.last_s >= track.found_s - LATE_S
    is_modeled = source.is_moving or incident.live_track is not None
    return is_live and is_modeled and track.first_s + ONSET_ERROR_S < other.last_s


def _has_settled_track(incident: Incident) -> bool:
    """Return whether the source of `incident` has stood for SETTLING_S and not been seen to end."""
    track = incident.live_track
    if track is None or track.state is not TrackState.STANDING:
        return False
    return track.last_s - track.changed_s >= SETTLING_S


def _postpone_onset(track: Track, onset_s: int) -> None:
    track.first_s = max(track.first_s, onset_s)
    track.changed_s = max(track.changed_s, track.first_s)


class IncidentRegistry:
    """Every track has one incident, and every id at most one."""

    def __init__(self, geometry: Geometry, state: EngineState, tracker: Tracker) -> None:
        self._geometry, self._state, self._tracker = geometry, state, tracker
        self.needs_matching = False

    def get_incident(self, track: Track) -> Incident:
        found = next((item for item in self._state.incidents if item.track is track), None)
        return found or self.add_incident(track=track)

    def get_named_incident(self, incident_id: str) -> Incident:
        found = next((item for item in self._state.incidents if item.id == incident_id), None)
        return found or self.add_incident(incident_id=incident_id)

    def add_incident(self, track: Track | None = None, incident_id: str | None = None) -> Incident:
        incident = Incident(since_s=self._state.time_s, id=incident_id, track=track)
        self._state.incidents.append(incident)
        return incident

    def remember_ended(self, source: Source) -> None:
        """Keep a neighbor's ended `source`, so that late readings of it continue its incident."""
        outside_m = self._geometry.get_distance_outside_m((source.x_m, source.y_m))
        known = next((item for item in self._state.incidents if item.id == source.incident), None)
        if known and known.source and known.state is State.ENDED:
            known.remember_source(source)  # this region may have missed its last reports
        elif not known and outside_m < association.OPEN_REACH * self._geometry.spacing_m:
            incident = self.add_incident(incident_id=source.incident)
            incident.remember_source(source)
            apply_event(incident, Event.VANISHED, min(source.last_s, self._state.time_s))

    def is_remote(self, track: Track) -> bool:
        """Return whether this source is for a neighbor to follow."""
        outside_m = self._geometry.get_distance_outside_m(track.estimate.point)
        is_outside = outside_m > BORDER_REACH * self._geometry.spacing_m
        return is_outside and self.get_incident(track).record is None

    def is_vague(self, track: Track) -> bool:
        return bool(track.estimate.radius_m > VAGUE_RADIUS * self._geometry.spacing_m)

    def find_acceptance(self, incident: Incident) -> Acceptance | None:
        return find_acceptance(self._state, incident)

    def merge_incident(self, incident: Incident, survivor: Incident) -> None:
        """End `incident`. Its track passes to `survivor`, unless that has a live one."""
        if incident.track and not survivor.live_track:
            self._detach_track(survivor)
            survivor.track, incident.track = incident.track, None
        elif track := incident.live_track:
            self._tracker.discard(track)
            incident.track = None
        for segment in incident.trail:
            extend_trail(survivor.trail, segment, self._geometry.spacing_m)
        incident.merged_into = survivor.id
        self._apply(incident, Event.MERGED)

    def continue_incident(self, incident: Incident, successor: Incident) -> None:
        """Give `incident` the track of `successor`, which is the same source found again."""
        self._detach_track(incident)
        self._apply(incident, Event.RECOVERED)
        if successor.state in LISTED_STATES and incident.state is State.SUSPECT:
            self._apply(incident, Event.CONFIRMED)
        self.merge_incident(successor, incident)

    def find_original(self, suspect: Incident) -> Incident | None:
        """Return the incident whose published stay the ended track of `suspect` only shows again.

        A listed incident without a live track is left to `find_predecessor`, which revises it.
        """
        track = suspect.track
        if suspect.id or suspect.state is not State.SUSPECT or not track or suspect.live_track:
            return None
        for incident in self._state.incidents:
            source = incident.source
            is_revisable = incident.state in LISTED_STATES and not incident.live_track
            if source is None or incident.state is State.MERGED or is_revisable:
                continue
            is_covered = track.last_s <= self._find_departure_s(incident, source) + SETTLING_S
            is_located = association.is_located(self._geometry, track, source)
            is_covered &= is_located or self._is_listed_fringe(track, source)
            if is_covered and self._is_same_stay(incident, source, track):
                return incident
        return None

    def _is_listed_fringe(self, track: Track, source: Source) -> bool:
        """Return whether `track` is a poorer estimate of `source`, as from a rerun without halo."""
        is_coincident = abs(track.first_s - source.onset_s) <= ONSET_ERROR_S
        is_poorer = track.estimate.statistic < source.statistic and not track.is_companion
        return is_coincident and is_poorer and self.is_explained(track, source)

    def may_precede_mover(self, suspect: Incident) -> bool:
        """Return whether a backfill may yet join the past track of `suspect` to a listed passage.

        That source could have come from there with its strength, through seconds still untested.
        """
        track, spacing_m = suspect.track, self._geometry.spacing_m
        if not track or suspect.live_track or not is_late(track):
            return False
        for incident in self._state.incidents:
            if not ((source := incident.moving_source) and incident.trail):
                continue
            _, first_s, point, _ = min(incident.trail, key=lambda segment: segment.last_s)
            travel_m = (math.hypot(*source.velocity_m_s) + MIN_SPEED_M_S) * (first_s - track.last_s)
            is_near = math.dist(point, track.estimate.point) < PEAK_REACH * spacing_m + travel_m
            is_alike = abs(math.log(track.estimate.strength_cps / source.strength_cps)) < math.log(
                association.MAX_BOUND_RATIO
            )
            span = track.last_s, first_s
            if is_near and is_alike and self._tracker.is_untested(track.estimate.point, span):
                return True
        return False

    def yield_to_report(self, incident: Incident) -> None:
        """Merge the listed `incident` into the id under which a neighbor reports its source."""
        assert incident.report is not None
        survivor = self.get_named_incident(incident.report.incident)
        survivor.report, incident.report = incident.report, None
        self._apply(survivor, Event.CONFIRMED)
        self.merge_incident(incident, survivor)

    def split_incident(self, incident: Incident) -> None:
        """Leave the id of `incident` to the neighbor that lists it, and give its track another."""
        self._apply(self.add_incident(track=incident.track), Event.CONFIRMED)
        incident.track, incident.source = None, incident.report
        self._apply(incident, Event.RELEASED)
        self.needs_matching = True

    def has_slipped(self, incident: Incident, reference: Source) -> bool:
        """Return whether the track of `incident` has left the source that `reference` describes.

        A source that only grows or weakens in its place keeps its id, and the desk shows that.
        """
        track, record, geometry = incident.live_track, incident.record, self._geometry
        if not (track and track.citation and record) or track.last_s <= record.last_s:
            return False
        if (
            geometry.get_distance_outside_m(track.estimate.point)
            > BORDER_REACH * geometry.spacing_m
        ):
            return False  # that estimate is one-sided, and a neighbor's report decides
        point, spacing_m = track.estimate.point, geometry.spacing_m
        is_near = math.dist(point, (reference.x_m, reference.y_m)) < SAME_SOURCE_REACH * spacing_m
        if is_near and not reference.is_moving:
            return False
        presences = association.describe_source(reference, NEVER_S), self._describe_track(track)
        if record.is_moving or track.state is TrackState.MOVING:  # its path has tested the place
            return not association.is_same_source(0.0, *presences)
        return math.dist(point, (record.x_m, record.y_m)) > association.MAX_MATCH_REACH * spacing_m

    def has_reentered(self, incident: Incident) -> bool:
        """Return whether the track of `incident` drives into the site, which its source has left.

        Beyond the detectors, no counts tell a turn from one vehicle that enters as another leaves.
        """
        track, record, geometry = incident.live_track, incident.record, self._geometry
        if not (track and track.citation and record and record.is_moving):
            return False
        (x_m, y_m), (x_m_s, y_m_s) = track.estimate.point, track.velocity_m_s
        measure_outside_m = geometry.get_distance_outside_m
        is_entering = (
            measure_outside_m((x_m + x_m_s, y_m + y_m_s)) < measure_outside_m((x_m, y_m)) < 0
        )
        if not (is_entering and association.is_beyond_site(geometry, (record.x_m, record.y_m))):
            return False
        return any(
            measure_outside_m(segment.point) < -BORDER_REACH * geometry.spacing_m
            for segment in incident.trail
            if segment.first_s < record.first_s
        )

    def replace_incident(self, incident: Incident) -> None:
        """End `incident`, and list its track as a new source."""
        track, incident.track = incident.track, None
        assert track is not None and track.citation is not None
        _postpone_onset(track, track.citation.first_s)
        track.risen_s = 0
        self._apply(self.add_incident(track=track), Event.CONFIRMED)
        incident.source = incident.moving_source = None  # or that track could continue it
        self._apply(incident, Event.VANISHED)

    def merge_tracks(self) -> bool:
        """Merge one track into a source that explains it. Return whether the model changed."""
        for track, causes in self.list_mergeable():
            for stronger in causes:
                if self._is_misplaced(stronger, track):
                    self.absorb_track(stronger, track)
                    return True
                if not self._explains(stronger, track):
                    continue
                is_older = track.path and stronger.path and track.found_s < stronger.found_s
                self.absorb_track(*((stronger, track) if is_older else (track, stronger)))
                return True
        return False

    def absorb_track(self, track: Track, cause: Track) -> None:
        """Remove `track`, whose counts are those of `cause`, and unite their incidents."""
        incident, survivor = self.get_incident(track), self.get_incident(cause)
        if (change := self._state.changes.get(cause.change_id)) is not None:
            is_fringe = track.estimate.strength_cps <= cause.estimate.strength_cps
            change.variance = change.variance + is_fringe * track.signal**2
        # A neighbor's incident is a source of its own, however faint it is here.
        is_distinct = self.is_remote(track) and not self.is_remote(cause)
        is_unnamed = survivor.id is None or (
            survivor.state is State.ENDED and incident.state in LISTED_STATES
        )
        if incident.id and is_unnamed and not is_distinct:
            self._tracker.discard(track)
            incident.track = None
            self.continue_incident(incident, survivor)
        else:
            self.merge_incident(incident, survivor)
            self.needs_matching |= incident.report is not None

    def compute_known_signal(self, track: Track) -> Floats:
        """Return the signal of `track` without the parts that no reading supports.

        Those are at uncited slots or, without a citation, the peak at a slot inside its radius.
        """
        if track.citation is not None:
            is_cited = np.isin(np.arange(len(track.signal)), track.citation.slots)
            return np.where(is_cited, track.signal, 0)
        radius_m = min(track.estimate.radius_m, self._geometry.spacing_m)
        squares_m2 = self._geometry.compute_distances_m(track.estimate.point) ** 2
        squares_m2 += self._geometry.positions[:, 2] ** 2
        signal: Floats = track.signal * squares_m2 / np.maximum(squares_m2, radius_m**2)
        return signal

    def list_mergeable(self) -> list[tuple[Track, list[Track]]]:
        """Return each track that this region may merge, with those that it may be merged into.

        Those are the stronger ones and the neighbors', or all if its own position is vague.
        """
        live = [
            (track, self.get_incident(track))
            for track in self._state.tracks
            if track.state is not TrackState.ENDED
        ]
        live.sort(key=lambda pair: (self._is_foreign(pair[1]), pair[0].estimate.strength_cps))
        mergeable = []
        for index, (track, incident) in enumerate(live):
            if incident.state is State.REMOTE and self._is_foreign(incident):
                continue
            others = live[index + 1 :] + live[: index * self.is_vague(track)]
            mergeable.append((track, [other for other, _ in others]))
        return mergeable

    def find_predecessor(self, successor: Incident) -> Incident | None:
        """Return the incident whose lost source is most likely the track of `successor`."""
        track = successor.track if successor.state is State.SUSPECT else successor.live_track
        is_new = successor.id is None or (successor.state is State.OPEN and not successor.report)
        if track is None or track.citation is None or not is_new or self._is_accepted(track):
            return None
        odds: dict[Incident, float] = {}
        for incident in self._state.incidents:
            if (source := incident.source) is None or incident is successor:
                continue
            if incident.report and association.is_separate(self._geometry, track, incident.report):
                continue
            seen_s = max(source.last_s, incident.track.last_s if incident.track else 0)
            is_concurrent = successor.id and (
                track.first_s < seen_s - SETTLING_S or _has_settled_track(incident)
            )
            if (
                is_concurrent
                or _were_both_seen(incident, track)
                or self._has_outlasted(incident, track)
            ):
                continue
            if not self._is_lost(incident, successor, track):
                continue
            if self._is_same_stay(incident, source, track):
                odds[incident] = math.inf
            elif track.state is TrackState.MOVING or incident.moving_source:
                nats = compute_continuation_nats(self._geometry, self._state, incident, track)
                speed_m_s = estimate_speed(self._geometry, incident)
                if nats > get_required_nats(track, speed_m_s, is_listed=successor.id is not None):
                    odds[incident] = nats
        return max(odds, key=odds.__getitem__, default=None)

    def _has_outlasted(self, incident: Incident, track: Track) -> bool:
        """Return whether the source of `incident` still stood when the moving `track` was found."""
        changes = incident.track.list_changes(self._state.changes) if incident.track else []
        return track.state is TrackState.MOVING and any(
            change.end and change.start[1] + SETTLING_S < track.found_s < change.end[0]
            for change in changes
        )

    def _is_same_stay(self, incident: Incident, source: Source, track: Track) -> bool:
        """Return whether `track` is `source` of `incident` again, without a move or a pause."""
        presence = association.describe_source(source, self._find_departure_s(incident, source))
        distance_m = math.dist(track.estimate.point, (source.x_m, source.y_m))
        if not source.is_moving and distance_m < SAME_SOURCE_REACH * self._geometry.spacing_m:
            presence = presence._replace(low_cps=0.0)  # it may have been shielded where it stood
        mismatch = association.measure_stay_mismatch(self._geometry, source, track)
        return association.is_same_source(mismatch, presence, self._describe_track(track))

    def _find_departure_s(self, incident: Incident, source: Source) -> int:
        """Return the last second that the evidence allows. A listing can outlast it by minutes."""
        times_s = [source.last_s, *(segment.last_s for segment in incident.trail)]
        if incident.track:
            times_s.append(incident.track.get_possible_stay(self._state.changes)[1])
        return max(times_s)

    def _describe_track(self, track: Track) -> association.Presence:
        return association.describe_track(self._geometry, self._state.changes, track)

    def _is_lost(self, incident: Incident, successor: Incident, track: Track) -> bool:
        """Return whether no track has followed the source of `incident` since `track` began."""
        if incident.state is State.ENDED and not incident.record:
            has_moved = incident.moving_source or track.state is TrackState.MOVING
            timeout_s = association.MAX_UNTRACKED_S if has_moved else GRACE_S
            is_recent = (
                track.get_possible_stay(self._state.changes)[0] <= incident.since_s + timeout_s
            )
            return is_recent and not (incident.live_track or successor.id)
        if incident.state is State.REMOTE:
            is_moving = incident.source is not None and incident.source.is_moving
            return not (known := incident.live_track) or (is_moving and not known.is_followed)
        if incident.state is State.OPEN and incident.track and not successor.id:
            # A standing track's `last_s` ends its last estimate, not its presence.
            is_absent = self._tracker.is_fading(incident.track) or not _is_standing(incident)
            is_earlier = incident.track.last_s < track.first_s
            return is_absent and is_earlier and estimate_speed(self._geometry, incident) > 0
        return incident.state in (State.ENDING, State.ENDED)

    def find_reported_survivor(self, incident: Incident) -> Incident | None:
        """Return the incident into which neighbors have merged the untracked `incident`.

        Only one decision names a merge, and a report may skip it.
        """
        if incident.track or (source := incident.source) is None:
            return None
        for other in self._state.incidents:
            if other.report and association.is_duplicate(self._geometry, source, other.report):
                return other
        return None

    def match_report(self, source: Source, excluded: list[Incident], fit: Fit) -> Incident:
        incident = self.get_named_incident(source.incident)
        track = incident.live_track
        if incident.record and track and self._is_superseded(track, source):
            self._tracker.discard(track)
            incident.track = None
            self._add_track(incident, source, fit)
        if incident.record or incident.report:
            return incident
        if incident.state is State.MERGED:
            self._state.incidents.remove(incident)
            incident = self.get_named_incident(source.incident)
        if source.is_moving:  # it may pass a source that still stands
            excluded = [*excluded, *filter(self._is_settled_in_view, self._state.incidents)]
        if (track := incident.live_track) and self._is_outdated(track, source):
            self._detach_track(incident)
        elif not self._needs_track(incident, source, GRACE_S):
            return incident
        elif other := self._find_nearby(source, excluded, association.measure_report_mismatch):
            is_listed = other.state in LISTED_STATES
            is_kept = is_listed or other.report is not None
            if is_kept and other.id and get_rank(other.id) < get_rank(source.incident):
                return other
            if is_listed:
                self._apply(incident, Event.CONFIRMED)
            self.merge_incident(other, incident)
            return incident
        estimate = convert_to_estimate(source, self._geometry.attenuation_per_m)
        is_visible = predict_excess(self._geometry, estimate).max() >= MIN_VISIBLE_CPS
        if is_visible and not self._is_succeeded(source):
            self._add_track(incident, source, fit)
        return incident

    def _is_settled_in_view(self, incident: Incident) -> bool:
        track = incident.live_track
        if track is None or track.citation is None:
            return False
        return _has_settled_track(incident) and self._tracker.is_in_view(track)

    def follow_report(
        self, incident: Incident, report: Source, previous: Source | None, fit: Fit
    ) -> None:
        """Give a track its owner's estimate, and follow it from there if it moves within sight."""
        incident.remember_source(report)
        if (track := incident.live_track) is None or incident.record:
            return
        estimate = convert_to_estimate(report, self._geometry.attenuation_per_m)
        excess = predict_excess(self._geometry, estimate)
        outside_m = self._geometry.get_distance_outside_m(estimate.point)
        is_visible = outside_m < APPROACH_REACH * self._geometry.spacing_m
        is_visible |= bool(excess[self._geometry.own].max(initial=0) > MIN_FOLLOWED_CPS)
        if track.state is TrackState.MOVING:
            is_anchor = report.is_moving and is_visible and outside_m > 0
            track.reported_course = _convert_to_course(report) if is_anchor else None
        elif report.is_moving and is_visible:
            self._start_motion(track, report)
        elif not self.is_remote(track):
            return
        elif previous is None or association.is_refinement(previous, report):
            track.estimate = estimate
        elif np.sum((excess - track.signal) ** 2) > MAX_REPORT_MISFIT * (excess @ excess + 1):
            first_s = max(min(previous.last_s, fit.end_s - 1), fit.end_s - LATE_S)
            self._tracker.replace_estimate(track, estimate, (first_s, fit.end_s), fit)

    def follow_record(
        self, incident: Incident, source: Source, excluded: list[Incident], fit: Fit | None
    ) -> None:
        """Give `incident`, which the log lists as `source`, a track of that source."""
        self._replace_reported_track(incident, source)
        if self._needs_track(incident, source, 0):
            if other := self._find_nearby(source, excluded, association.measure_mismatch):
                if other.id and other.track:  # the log dates this source, not the other id's
                    _postpone_onset(other.track, source.onset_s)
                self.merge_incident(other, incident)
            elif not self._is_succeeded(source):
                self._add_track(incident, source, fit)
        else:
            self.match_past_record(incident, source)
        track = incident.live_track
        is_stale = track and track.state is TrackState.STANDING and track.last_s <= source.last_s
        if track and is_stale and source.is_moving and source != incident.record:
            self._start_motion(track, source)

    def match_past_record(self, incident: Incident, source: Source) -> None:
        """Give `incident` the suspect's track that `source` cites, if its own is of another stay.

        A backfill can show a stay that ended before the track of `incident` did. A follower that
        kept it as a suspect would list it again as the leader.
        """
        if incident.live_track or self._overlaps_citation(incident, source):
            return
        excluded = [
            item
            for item in map(self.get_incident, self._state.tracks)
            if item.id or item.live_track or not self._overlaps_citation(item, source)
        ]
        if other := self._find_nearby(source, excluded, association.measure_mismatch):
            self.merge_incident(other, incident)

    def _replace_reported_track(self, incident: Incident, source: Source) -> None:
        """Give `incident` the suspect's track at `source`, if its own is from a report elsewhere.

        A neighbor's estimate inside this region is one-sided. A follower that kept its own track
        of the source as a suspect would list it again as the leader.
        """
        track = incident.live_track
        if not (track and track.is_external and track.last_s < source.last_s) or source.is_moving:
            return
        if association.measure_mismatch(self._geometry, track, source, is_confirmed=True) < 1:
            return
        excluded = [item for item in self._state.incidents if item.id or not item.live_track]
        if other := self._find_nearby(source, excluded, association.measure_mismatch):
            self._tracker.discard(track)
            incident.track = None
            self.merge_incident(other, incident)

    def _overlaps_citation(self, incident: Incident, source: Source) -> bool:
        """Return whether the track of `incident` may have been present when `source` was cited."""
        if incident.track is None:
            return False
        arrival_s, departure_s = incident.track.get_possible_stay(self._state.changes)
        return arrival_s <= source.last_s and source.first_s <= departure_s

    def _detach_track(self, incident: Incident) -> None:
        """Leave the track of `incident`, which no longer describes it, to an ended incident."""
        track, incident.track = incident.track, None
        if track is not None:
            self._apply(self.add_incident(track=track), Event.VANISHED)

    def _needs_track(self, incident: Incident, source: Source, slack_s: int) -> bool:
        """Return whether `source` was seen over `slack_s` after the incident's track ended."""
        track = incident.track
        if track is None:
            return source != incident.record
        return source.last_s > (track.ended_s or NEVER_S) + slack_s

    def _find_nearby(
        self,
        source: Source,
        excluded: Collection[Incident],
        measure_mismatch: Callable[[Geometry, Track, Source, bool], float],
    ) -> Incident | None:
        """Return the incident of another id, or of none, whose track is most like `source`."""
        best, best_mismatch = None, math.inf
        for track in self._state.tracks:
            incident = self.get_incident(track)
            is_named, is_ended = incident.id is not None, incident.live_track is None
            departure_s = track.get_possible_stay(self._state.changes)[1]
            is_earlier = (is_named or is_ended) and source.onset_s > departure_s
            is_gone = is_ended and incident.state not in (State.SUSPECT, *LISTED_STATES)
            if is_earlier or is_gone or incident in excluded or self._is_accepted(track):
                continue
            is_confirmed = is_named and incident.state not in LISTED_STATES
            mismatch = measure_mismatch(self._geometry, track, source, is_confirmed)
            presences = self._describe_listing(source, track), self._describe_track(track)
            if mismatch < best_mismatch and association.is_same_source(mismatch, *presences):
                best, best_mismatch = incident, mismatch
        return best

    def _describe_listing(self, source: Source, track: Track) -> association.Presence:
        """Return what a logged or reported `source` tells of its stay, for a match with `track`.

        A standing source is not restated, but it describes no rise that these counts date later.
        Another engine may have fitted only the fringe of a source that lies well inside.
        """
        is_dated = track.citation is not None and not (track.is_external or source.is_moving)
        last_s = source.last_s + LATE_S if is_dated else NEVER_S
        outside_m = self._geometry.get_distance_outside_m((source.x_m, source.y_m))
        if outside_m < -BORDER_REACH * self._geometry.spacing_m:
            return association.Presence(source.onset_s, last_s)
        return association.describe_source(source, last_s)

    def _is_succeeded(self, source: Source) -> bool:
        """Return whether a later source stands where `source` did, which has therefore left."""
        return any(
            self._describe_track(track).first_s > self._describe_listing(source, track).last_s
            and association.measure_mismatch(self._geometry, track, source, is_confirmed=True) < 1
            for track in self._state.tracks
            if track.state is TrackState.STANDING
        )

    def _is_outdated(self, track: Track, source: Source) -> bool:
        """Return whether a neighbor has followed `source` away from where `track` still has it."""
        distance_m = math.dist(track.estimate.point, (source.x_m, source.y_m))
        reach_m = self._geometry.spacing_m + track.estimate.radius_m + source.radius_m
        is_standing = track.state is TrackState.STANDING
        return is_standing and not self.is_remote(track) and distance_m > reach_m

    def _start_motion(self, track: Track, source: Source) -> None:
        track.estimate = convert_to_estimate(source, self._geometry.attenuation_per_m)
        track.last_s, track.citation, track.is_external = source.last_s, None, True
        self._tracker.start_motion(track, source.velocity_m_s)

    def _add_track(self, incident: Incident, source: Source, fit: Fit | None) -> None:
        estimate = convert_to_estimate(source, self._geometry.attenuation_per_m)
        # A source that has come from afar was not at this position at its onset.
        is_fresh = source.last_s - source.onset_s < PARAMETERS.covered_deadline_s
        onset_s = source.onset_s if is_fresh and not source.is_moving else source.last_s
        onset_s = min(onset_s, time_s := self._state.time_s)
        start = reported = onset_s - ONSET_ERROR_S, min(onset_s + ONSET_ERROR_S, time_s + 1)
        if fit is not None:
            start = self._tracker.find_start(estimate, fit, reported)
        if start == reported and not source.is_moving:
            start = self._find_absorbing_start(estimate, source.onset_s) or reported
        self._detach_track(incident)
        incident.track = self._tracker.add_track(
            estimate, None, start, source.onset_s, source.last_s, is_external=True
        )

    def _find_absorbing_start(self, estimate: Estimate, onset_s: int) -> Span | None:
        """Return the start of the change that holds the step of a source which no step shows.

        That is the one nearest to `onset_s` that holds much of its excess. An engine that lacked
        readings reports too late an onset.
        """
        excess = predict_excess(self._geometry, estimate) * self._geometry.own
        starts = [
            change.start
            for change in self._state.changes.values()
            if change.end is None
            and np.minimum(change.excess, excess) @ excess > FRINGE_SHARE * excess @ excess
        ]
        return min(starts, key=lambda start: abs(start[0] - onset_s), default=None)

    def _explains(self, survivor: Track, track: Track) -> bool:
        """Return whether `track` is `survivor` itself, or its fringe that was seen before it."""
        if self._has_moved_to(track, survivor) or self._has_moved_to(survivor, track):
            return False
        distance_m = math.dist(track.estimate.point, survivor.estimate.point)
        are_standing = track.state is survivor.state is TrackState.STANDING
        are_resolved = are_standing and track.is_companion and survivor.is_companion
        reach = RESOLUTION_SPACINGS if are_resolved else SAME_SOURCE_REACH
        is_near = distance_m < reach * self._geometry.spacing_m
        if track.path and survivor.path:
            is_near = self._has_same_path(track.path, survivor.path)
        if is_near and track.state is survivor.state:
            return not (self._is_accepted(track) or self._is_accepted(survivor))
        if self._is_overload(track, survivor) or self._is_early_misfit(track, survivor):
            return True
        is_new = self._state.time_s <= min(survivor.found_s + GRACE_S, track.found_s + SETTLING_S)
        is_new |= survivor.path is None and self._state.time_s <= track.found_s + GRACE_S
        if survivor.state is TrackState.MOVING and not is_new:
            return False  # it was found in the counts less that source, or has outlasted it
        is_unfitted = survivor.estimate.statistic == 0 < track.estimate.statistic
        if are_standing and (survivor.found_s < track.found_s or is_unfitted):
            return False  # the scene decides whether it is a source of its own
        change = self._state.changes.get(track.change_id)
        start = (track.first_s, track.found_s) if change is None else change.start
        return not track.is_companion and self._tracker.is_fringe(
            survivor, self.compute_known_signal(track), start
        )

    def _is_early_misfit(self, track: Track, mover: Track) -> bool:
        """Return whether `track` was found beside `mover`, while that was wrongly taken to stand.

        The path would fit around it, and so keep it. If it is a source of its own, the counts less
        that path show it again.
        """
        path, is_new = mover.path, self._state.time_s <= mover.followed_s + GRACE_S
        if not (path and is_new) or track.state is not TrackState.STANDING or track.is_external:
            return False
        if not path.first_s <= track.found_s <= mover.followed_s or self._is_accepted(track):
            return False
        points_m = path.locate(np.arange(path.first_s, mover.followed_s + 1))
        distance_m = np.hypot(*(points_m - track.estimate.point).T).min()
        is_near = distance_m < PARAMETERS.separation_spacings * self._geometry.spacing_m
        return bool(is_near) and track.estimate.strength_cps < path.strength_cps

    def _has_same_path(self, path: Path, other: Path) -> bool:
        """Return whether two moving sources were never seen apart, in the seconds of both."""
        first_s = max(path.first_s, path.origin_s, other.first_s, other.origin_s)
        times_s = np.arange(first_s, max(min(path.end_s, other.end_s), first_s) + 1)
        distances_m = np.hypot(*(path.locate(times_s) - other.locate(times_s)).T)
        return bool(
            np.median(distances_m) < PARAMETERS.separation_spacings * self._geometry.spacing_m
        )

    def _is_overload(self, track: Track, cause: Track) -> bool:
        """Return whether `track` was found after `cause` had overloaded all counters around it."""
        is_plateau = cause.estimate.saturated and self.is_vague(cause)
        is_later = track.found_s >= cause.found_s and not track.is_external
        return is_plateau and is_later and cause.citation is not None and not cause.estimate.mode

    def _has_moved_to(self, track: Track, other: Track) -> bool:
        """Return whether `track` was listed as moving, and `other` stood long before it came."""
        appeared_s = track.first_s if track.is_external else track.found_s
        is_settled = other.state is TrackState.STANDING
        is_settled &= other.changed_s + SETTLING_S <= appeared_s
        return is_settled and self.get_incident(track).moving_source is not None

    def _is_misplaced(self, reported: Track, own: Track) -> bool:
        """Return whether `reported` is a neighbor's one-sided estimate of the source of `own`."""
        incident = self.get_incident(reported)
        report = incident.report
        if report is None or reported.citation or incident.record or self._is_foreign(incident):
            return False
        if own.citation is None or self.is_remote(own) or self._is_accepted(own):
            return False
        return association.measure_report_mismatch(self._geometry, own, report, False) < 1

    def _is_superseded(self, track: Track, report: Source) -> bool:
        """Return whether `report` has the id of `track`, and a source whose fringe `track` is."""
        estimate = convert_to_estimate(report, self._geometry.attenuation_per_m)
        ratio = estimate.strength_cps / track.estimate.strength_cps
        is_outside = self._geometry.get_distance_outside_m(estimate.point) > 0
        is_stronger = ratio > association.MAX_STRENGTH_RATIO
        return is_outside and is_stronger and self.is_explained(track, report)

    def is_explained(self, track: Track, report: Source) -> bool:
        """Return whether the source of `report` can add the counts of `track`."""
        estimate = convert_to_estimate(report, self._geometry.attenuation_per_m)
        signal = self.compute_known_signal(track)
        explained = np.minimum(predict_excess(self._geometry, estimate), signal)
        return bool(explained @ signal >= FRINGE_SHARE * signal @ signal)

    def _is_foreign(self, incident: Incident) -> bool:
        """Return whether a neighbor lists `incident`. Alone and inside this region, it may err."""
        if (report := incident.report) is None:
            return False
        is_inside = self._geometry.get_distance_outside_m((report.x_m, report.y_m)) < 0
        return not (is_inside and incident.state is State.REMOTE)

    def _is_accepted(self, track: Track) -> bool:
        return self.find_acceptance(self.get_incident(track)) is not None

    def _apply(self, incident: Incident, event: Event) -> None:
        apply_event(incident, event, self._state.time_s)
