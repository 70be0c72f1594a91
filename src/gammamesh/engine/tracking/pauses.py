"""Ends an incident whose source left in late readings, although its place is occupied again.

The counts after such a pause agree with the track, so the tests of a lasting end miss it.
"""

import math
from itertools import pairwise

from msgspec.structs import replace

from gammamesh.engine.arrays import NEVER_S, Point, Span
from gammamesh.engine.background.changes import Change
from gammamesh.engine.background.history import Fit, History
from gammamesh.engine.background.readings import PAGE_S
from gammamesh.engine.background.source_prior import compute_prior
from gammamesh.engine.detection.fit import Locator
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.lifecycle import Event, Incident, apply_event
from gammamesh.engine.incidents.trails import clip_trail
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.state import SceneState
from gammamesh.engine.tracking.source_changes import RIVAL_ODDS
from gammamesh.engine.tracking.source_meter import SourceMeter, compute_absence_nats
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.engine.tracking.tracker import WINDOW_S

MIN_PAUSE_S = 8
"""[tuned] The shortest window that is tested. Timely readings end no source in less time."""


def _divide_span(span: Span, step_s: int) -> list[Span]:
    return list(pairwise([*range(*span, step_s), span[1]]))


def drop_components(scene: SceneState, point: Point, radius_m: float) -> None:
    """Remove the components within `radius_m` of `point`. Those of tracks are seeded again."""
    scene.components = [c for c in scene.components if math.dist(c.point, point) >= radius_m]


class Pauses:
    def __init__(self, geometry: Geometry, history: History, locator: Locator) -> None:
        self._geometry, self._history, self._state = geometry, history, history.state
        self._spacing_m, self._locator = geometry.spacing_m, locator
        self._meter = SourceMeter(geometry, history.state, history, locator)

    def may_be_absent(self, track: Track, fit: Fit, span: Span) -> bool:
        """Return whether a part of `span` may lack the source that `track` has standing there."""
        return any(
            self._measure_absence(track, change, fit, part, span[0]) > RIVAL_ODDS
            for change in track.list_changes(self._state.changes)
            for part in (span, *_divide_span(span, MIN_PAUSE_S))
            if change.start[1] <= part[0] < part[1] and change.is_standing(part[1])
        )

    def apply_departure(
        self, incident: Incident, point: Point, departure: Span, *, was_seen: bool
    ) -> None:
        """End `incident` if its track stayed at `point`, which its source left within `departure`.

        If later counts show a source, the track continues under a new incident. It stays in the
        background model throughout, so that source needs no second alarm test. Unless the source
        `was_seen` before `departure`, its onset may only have been dated too early, in a gap.
        """
        state, track, source = self._state, incident.track, incident.source
        if track is None or (incident.report and not incident.record):
            return  # only its owner ends it
        # An id that was opened after the pause, here or by a leader, is the later source's already.
        onset_s = source.onset_s if source else track.first_s
        is_found_later = track.found_s > departure[1] and (incident.live_track or not was_seen)
        if onset_s >= departure[0] or is_found_later:
            return
        stays = [
            change
            for change in track.list_changes(state.changes)
            if change.end != change.start and math.dist(change.point, point) < self._spacing_m
            if change.end is None or change.end[0] > departure[1] + MIN_PAUSE_S
        ]
        if stays:
            absence_nats, arrival = self._find_arrival(track, stays[-1], departure)
            if absence_nats >= PARAMETERS.support_nats:
                self._split_incident(incident, track, departure, arrival)
        elif incident.live_track is None:  # its changes may have left the history
            incident.trail = [
                part
                for segment in incident.trail
                for part in (
                    clip_trail([segment], (0, departure[1]))
                    if math.dist(segment.point, point) < self._spacing_m
                    else [segment]
                )
            ]

    def _measure_absence(
        self, track: Track, change: Change, fit: Fit, span: Span, known_s: int
    ) -> float:
        window = self._meter.measure_mean(track, fit, *span, known_s)
        return compute_absence_nats(window, change.excess.clip(0))

    def _find_arrival(
        self, track: Track, stay: Change, departure: Span
    ) -> tuple[float, Span | None]:
        """Return the evidence for a pause after `departure`, and when any source ended it.

        That is where the sum of the evidence peaks, before it falls by `support_nats`.
        """
        end_s = self._state.time_s + 1
        fit, end_s = self._history.fit(end_s, is_fine=True), stay.end[0] if stay.end else end_s
        first_s = min(departure[1], end_s)
        middle_s = min(first_s + PAGE_S, end_s)
        parts = _divide_span((first_s, middle_s), MIN_PAUSE_S)
        total_nats = peak_nats = 0.0
        peak_s, shown_s = first_s, NEVER_S
        for part in (*parts, *_divide_span((middle_s, end_s), PAGE_S)):
            total_nats += self._measure_absence(track, stay, fit, part, departure[0])
            if total_nats > peak_nats:
                peak_nats, peak_s, shown_s = total_nats, part[0], NEVER_S
            elif total_nats < peak_nats:
                shown_s = min(shown_s, part[1])
            if total_nats < peak_nats - PARAMETERS.support_nats:
                return peak_nats, (peak_s, shown_s)
        has_moved_on = stay.end is not None and track.state is not TrackState.ENDED
        return peak_nats, (peak_s, end_s) if has_moved_on else None

    def _split_incident(
        self, incident: Incident, track: Track, departure: Span, arrival: Span | None
    ) -> None:
        """An ended track gets no successor: a rerun lists whatever has come and gone since."""
        state = self._state
        # Jumps before the history are in its prior, so both of these must lie within it.
        first_s = int(state.edges_s[0])
        end = max(departure[0], first_s), max(departure[1], first_s + 1)
        if arrival is not None and track.state is not TrackState.ENDED:
            start = max(arrival[0], end[1] - 1), max(arrival[1], end[1])
            later = self._build_successor(track, departure, start)
            later.first_s = arrival[1] - 1
            later.changed_s = max(track.changed_s, later.first_s)
            state.tracks.append(later)
            trail = clip_trail(incident.trail, (later.first_s, NEVER_S))
            state.incidents.append(Incident(since_s=state.time_s, track=later, trail=trail))
        self._end_track(track, end)
        # The scene may have fitted both sources as one.
        drop_components(state.scene, track.estimate.point, self._spacing_m)
        incident.trail = clip_trail(incident.trail, (0, departure[1]))
        # These may describe the later source, which would then continue `incident`.
        incident.source = incident.moving_source = None
        apply_event(incident, Event.VANISHED, state.time_s)

    def _build_successor(self, track: Track, departure: Span, arrival: Span) -> Track:
        """Return a copy of the live `track`, which takes over its changes from `arrival` on."""
        state = self._state
        later = replace(track, found_s=state.time_s, risen_s=0, earlier_change_ids=[])
        later.is_external = later.is_companion = False
        for key in (*track.earlier_change_ids, track.change_id):
            if (change := state.changes.get(key)) is None:
                continue
            if change.end is None:
                stay = replace(change, start=max(change.start, arrival))
                self._estimate_successor(track, later, stay, departure)
                later.change_id = state.add_change(stay)
            elif change.start[0] >= arrival[0] or key in track.passage_ids.values():
                later.earlier_change_ids.append(key)
            elif change.end != change.start and change.end[0] >= arrival[1]:
                later.earlier_change_ids.append(state.add_change(replace(change, start=arrival)))
        keys = [key for key in track.earlier_change_ids if key not in later.earlier_change_ids]
        track.earlier_change_ids = keys
        return later

    def _estimate_successor(
        self, track: Track, later: Track, stay: Change, departure: Span
    ) -> None:
        """Fit `later` and its `stay` anew, because the pause may have diluted `track`."""
        end_s, known = self._state.time_s + 1, track.estimate
        fit = self._history.fit(end_s, is_fine=True)
        first_s = min(max(stay.start[1], end_s - WINDOW_S), end_s - MIN_PAUSE_S)
        window = self._meter.measure_mean(track, fit, first_s, end_s, departure[0])
        estimate = self._meter.locate_source(window, known.point, known.attenuation_per_m)
        later.estimate, later.citation, later.last_s = estimate or known, None, end_s - 1
        stay.excess, stay.variance, later.signal = compute_prior(
            self._geometry, self._locator, later.estimate, window.excess, None
        )

    def _end_track(self, track: Track, span: Span) -> None:
        """End `track` within `span`, and withdraw the stays that it was given after that."""
        state, keys = self._state, []
        for key in (*track.earlier_change_ids, track.change_id):
            if (change := state.changes.get(key)) is None:
                continue
            if change.end != change.start and change.start[0] >= span[0]:
                del state.changes[key]
                continue
            if change.end != change.start:
                change.end = min(change.end or span, span)
            keys.append(key)
        self._history.reopen((span[0], state.time_s))
        track.state, track.ended_s = TrackState.ENDED, state.time_s
        track.last_s = min(track.last_s, span[0])
        track.change_id, track.earlier_change_ids, track.passage_ids = -1, keys, {}
        track.course = track.path = track.steps_cps = track.reported_course = None
        track.velocity_m_s = 0.0, 0.0
