"""Gives the region the sources that a rerun has found: new ones, and better estimates of old."""

import math

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Flags, Span
from gammamesh.engine.background.changes import Change, ChangeKind, build_transient
from gammamesh.engine.background.history import History
from gammamesh.engine.detection.classifier import PEAK_REACH
from gammamesh.engine.detection.rerun import Finding, Rerun
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.association import describe_track, is_located, is_same_source
from gammamesh.engine.incidents.lifecycle import Event, Incident, State, apply_event
from gammamesh.engine.incidents.trails import (
    Segment,
    extend_trail,
    get_span,
    list_missing_parts,
    measure_mismatches,
)
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.tracking.pauses import Pauses, drop_components
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.engine.tracking.tracker import FRINGE_SHARE, is_late

MATCHED_S = 8
"""[tuned] Two trails that agree for this long, or in half of their seconds, are of one source."""

MIN_MASK_S = 4
"""[tuned] Two estimates of one onset differ by less."""


class PastSources:
    def __init__(self, geometry: Geometry, history: History, pauses: Pauses) -> None:
        self._spacing_m, self._history, self._state = geometry.spacing_m, history, history.state
        self._geometry, self._pauses = geometry, pauses

    def is_followed(self, rerun: Rerun, finding: Finding) -> bool:
        """Return whether the region knows the later course of `finding` from timely readings."""
        incident = self._find_incident(rerun, finding)
        return incident is not None and not _is_replaceable(incident, finding)

    def adopt_findings(self, rerun: Rerun, *, is_last: bool) -> None:
        """Record the sources of `rerun` in the background model, each under its incident.

        One that it still follows counts as ended for now, unless this call `is_last`.
        """
        for finding in rerun.list_findings():
            if not finding.is_complete and (is_last or rerun.is_confirmed(finding)):
                finding.is_complete = is_last or rerun.has_ended(finding)
                self._adopt_departure(rerun, finding)
                self._adopt_finding(rerun, finding)

    def _adopt_departure(self, rerun: Rerun, finding: Finding) -> None:
        """Tell the region when the source of `finding` left the last place where it had stood."""
        stays = [
            (change.end, change.point)
            for change in rerun.list_changes(finding)
            if change.end and change.end != change.start
        ]
        if not stays:
            return
        (departure, point), track = max(stays), finding.incident.live_track
        has_left = track is None or math.dist(track.estimate.point, point) > self._spacing_m
        if has_left and (incident := self._find_incident(rerun, finding)):
            self._pauses.apply_departure(incident, point, departure, was_seen=bool(finding.best))

    def _adopt_finding(self, rerun: Rerun, finding: Finding) -> None:
        state, incidents = self._state, self._list_incidents(rerun, finding)
        incident = incidents[0] if incidents else None
        if incident and incident.id and not _is_replaceable(incident, finding):
            for other in incidents[1:]:
                if _is_replaceable(other, finding) and other.live_track is None:
                    self._merge_past_incident(other, incident, rerun.first_s)
        if incident is None and finding.best and not self._may_be_known_later(finding):
            state.incidents.append(incident := Incident(since_s=state.time_s))
        if incident is None:
            return
        changes, span = list(rerun.list_changes(finding)), (rerun.first_s, rerun.state.time_s + 1)
        # An incomplete finding is adopted as an ended track, which must not replace a live one.
        is_adoptable = finding.is_complete or incident.live_track is None
        segments = finding.incident.trail
        if not _is_replaceable(incident, finding):
            # A second position in one second would take the match from the incident's own source.
            segments = [part for s in segments for part in list_missing_parts(incident.trail, s)]
        if finding.best is not None and is_adoptable and _is_replaceable(incident, finding):
            self._replace_track(incident, finding, changes, span)
        elif finding.is_complete:
            self._add_unknown_parts(incident.track, changes, span)
        for segment in segments:
            extend_trail(incident.trail, segment, self._spacing_m)

    def _may_be_known_later(self, finding: Finding) -> bool:
        """Return whether the source of `finding` may yet reach the start of a known trail."""
        if finding.is_complete or (track := finding.incident.live_track) is None:
            return False
        speed_m_s = PARAMETERS.max_speed_m_s * (track.state is TrackState.MOVING)
        return any(
            math.dist(start.point, track.estimate.point)
            < PEAK_REACH * self._spacing_m + speed_m_s * (start.first_s - track.last_s)
            for incident in self._state.incidents
            if incident.trail and (start := min(incident.trail)).first_s > track.last_s
        )

    def _find_incident(self, rerun: Rerun, finding: Finding) -> Incident | None:
        return next(iter(self._list_incidents(rerun, finding)), None)

    def _list_incidents(self, rerun: Rerun, finding: Finding) -> list[Incident]:
        """Return the region's incidents whose trails are that of `finding`, the timely ones first.

        In each second, a trail counts only for the source of the rerun that is nearest to it.
        """
        incidents = [
            item
            for item in self._state.incidents
            if item.state is not State.MERGED and not self._is_listed_elsewhere(item, finding)
        ]
        origins = [item for item in incidents if item is finding.origin]
        # An unnamed origin may only hold a track that another incident has replaced.
        is_named = any(item.id or item.state is not State.ENDED for item in origins)
        if is_named or not (trail := finding.incident.trail):
            return origins
        others = [item for item in rerun.list_findings() if item is not finding]
        trails = [trail] + [
            [*item.incident.trail, *_build_open_segment(item.incident.track, rerun.state.time_s)]
            for item in others
        ]
        span, matches = get_span(trail), {}
        for incident in incidents:
            is_taken = incident.track and any(item.adopted is incident.track for item in others)
            if incident in origins or is_taken or not self._may_be_source(rerun, finding, incident):
                continue
            rows = np.array(
                [measure_mismatches(incident.trail, item, span, self._spacing_m) for item in trails]
            )
            matched_s = int(np.count_nonzero((rows[0] < 1) & (rows.argmin(axis=0) == 0)))
            if matched_s and matched_s >= min(MATCHED_S, np.isfinite(rows[0]).sum() / 2):
                is_timely = incident.id is not None and not _is_replaceable(incident, finding)
                matches[incident] = is_timely and matched_s >= MATCHED_S, matched_s
        return sorted(matches, key=matches.__getitem__, reverse=True) + origins

    def _is_listed_elsewhere(self, incident: Incident, finding: Finding) -> bool:
        """Return whether the listing of `incident` does not lead to the source of `finding`.

        Invariant: a finding joins an id only if that id has been, or will be, published at the
        finding's position. Otherwise it becomes a suspect, and is listed like any new source.
        """
        source, best = incident.source, finding.best
        if source is None or best is None or incident.moving_source or finding.has_moved:
            return False
        if incident.record and _is_replaceable(incident, finding):
            return False
        return not is_located(self._geometry, best, source)

    def _merge_past_incident(self, incident: Incident, survivor: Incident, first_s: int) -> None:
        """Withdraw what reruns added from `first_s` on, of a source that `survivor` subtracts."""
        if (track := incident.track) is not None:
            self._withdraw_changes(track, first_s)
            self._state.tracks.remove(track)
        incident.track, incident.merged_into = None, survivor.id
        apply_event(incident, Event.MERGED, self._state.time_s)

    def _may_be_source(self, rerun: Rerun, finding: Finding, incident: Incident) -> bool:
        """Return whether `finding` fits what timely readings say of `incident` at that time.

        The place and the seconds are left to the trails.
        """
        track, best, geometry = incident.track, finding.best, self._geometry
        if not (track and best) or is_late(track) or track.changed_s > best.last_s:
            return True
        own = describe_track(geometry, self._state.changes, track)._replace(first_s=0)
        return is_same_source(0.0, own, describe_track(geometry, rerun.state.changes, best))

    def _replace_track(
        self, incident: Incident, finding: Finding, changes: list[Change], span: Span
    ) -> None:
        """Give `incident` the track of `finding`, and its `changes` for those within `span`."""
        state, known, best = self._state, incident.track, finding.best
        assert best is not None
        keys = []
        if known is not None:
            state.tracks.remove(known)
            first_s = min([span[0], *(change.start[1] for change in changes)])
            keys = self._withdraw_changes(known, first_s)
            if known.citation and known.citation.first_s < span[0] and finding.origin:
                best = max(best, known, key=lambda track: track.estimate.statistic)
        live = finding.incident.live_track if finding.is_complete else None
        track = replace(live or best, found_s=state.time_s, change_id=-1, earlier_change_ids=keys)
        track.path = track.steps_cps = track.reported_course = None
        track.passage_ids = {}
        if live is None:
            track.state, track.ended_s = TrackState.ENDED, state.time_s
            track.course, track.velocity_m_s = None, (0.0, 0.0)
        for change in changes:
            if change.end is None and live is not None:
                track.change_id = self._add_change(change)
            elif (end_s := change.end[1] if change.end else span[1]) > state.edges_s[0]:
                keys.append(self._add_change(_build_past_change(change, (change.start[0], end_s))))
        state.tracks.append(track)
        incident.track = finding.adopted = track
        if incident.id is None:
            apply_event(incident, Event.RECOVERED, state.time_s)

    def _withdraw_changes(self, track: Track, first_s: int) -> list[int]:
        """Remove the changes of `track` that last beyond `first_s`. Return the others' keys."""
        changes = self._state.changes
        for key in changes.keys() & {track.change_id, *track.earlier_change_ids}:
            if (end := changes[key].end) is None or end[1] > first_s:
                self._history.reopen(changes.pop(key).start)
        return [key for key in track.earlier_change_ids if key in changes]

    def _add_unknown_parts(self, track: Track | None, changes: list[Change], span: Span) -> None:
        """Add the seconds of `changes` within `span` that the background model lacks."""
        keys = []
        for change in changes:
            first_s = max(change.start[0], span[0], int(self._state.edges_s[0]))
            end_s = change.end[1] if change.end else span[1]
            if end_s <= first_s:
                continue
            is_unknown = self._find_unknown_seconds(track, change, (first_s, end_s))
            edges_s = first_s + np.flatnonzero(np.diff(is_unknown, prepend=False, append=False))
            keys += [
                self._add_change(_build_past_change(change, (low_s, high_s)))
                for low_s, high_s in edges_s.reshape(-1, 2).tolist()
                if high_s - low_s >= MIN_MASK_S
            ]
        if track is not None:
            track.earlier_change_ids[:0] = keys

    def _find_unknown_seconds(self, track: Track | None, change: Change, span: Span) -> Flags:
        """Return the seconds of `span` in which neither `track` nor another source has `change`."""
        is_unknown, excess = np.ones(span[1] - span[0], bool), change.excess
        own_keys = track.earlier_change_ids if track else []
        for key, other in self._state.changes.items():
            is_same = np.minimum(other.excess, excess) @ excess >= FRINGE_SHARE * excess @ excess
            is_same |= key in own_keys and other.passage is not None
            if is_same and other.kind is ChangeKind.SOURCE:
                end_s = other.end[1] if other.end else span[1]
                is_unknown[max(other.start[0] - span[0], 0) : max(end_s - span[0], 0)] = False
        return is_unknown

    def _add_change(self, change: Change) -> int:
        for span in filter(None, (change.start, change.end)):
            self._history.reopen(span)
        # The scene has fitted those counts without `change`, and perhaps from partial readings.
        drop_components(self._state.scene, change.point, self._spacing_m)
        return self._state.add_change(change)


def _build_open_segment(track: Track | None, time_s: int) -> list[Segment]:
    """Return the stay of a standing `track` up to `time_s`. Its trail lags by up to a page."""
    if track is None or track.state is not TrackState.STANDING:
        return []
    return [Segment(track.changed_s, time_s, *track.estimate[:2])]


def _build_past_change(change: Change, span: Span) -> Change:
    """Return `change` if it is a passage of that `span`, and otherwise a mask of its excess.

    The rerun has tested those seconds. The region's coarser bins cannot resolve their steps.
    """
    if change.passage is not None and change.start == span:
        return change
    return build_transient(change.point, change.excess, span)


def _is_replaceable(incident: Incident, finding: Finding) -> bool:
    """Return whether only late readings have shown the source, or no region has listed it.

    One that stood at the start of the rerun, and still does, is left to the region's own tests.
    """
    if incident is finding.origin and incident.live_track is not None:
        return False
    if incident.id is None and incident.live_track is None:
        return True
    track = incident.track
    return track is not None and (is_late(track) or track is finding.adopted)
