"""Keeps each moving track's path fitted to the newest counts, and subtracted from the history."""

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Floats, Point
from gammamesh.engine.changes import build_transient
from gammamesh.engine.course import Course
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import FINE_PAGE_COUNT, Fit, History
from gammamesh.engine.readings import PAGE_S
from gammamesh.engine.scene.detectors import Detectors
from gammamesh.engine.scene.path import BEAM_KNOT_S, KNOT_S, Path, X, Y, build_moving_path
from gammamesh.engine.scene.path_errors import predict_passage
from gammamesh.engine.scene.path_search import PathSearch, has_turned
from gammamesh.engine.scene.path_window import PathWindow, build_detectors, choose_edges
from gammamesh.engine.scene.priors import Priors
from gammamesh.engine.track import Track
from gammamesh.engine.track_changes import TrackChanges

LEAD_S = 8
"""[tuned] A source may have begun to move this long before its standing excess changed."""

REST_SD = 0.15
"""[tuned] Of the excess of a source that has parked, relative to what its path predicts."""

FIT_PERIOD_S = 8
"""[spec] For the CPU: how long a source that keeps its course goes without a fit of its path."""


def _find_oldest_s(end_s: int) -> int:
    """Return the start of the oldest page whose passages a fit up to `end_s` revises."""
    return (end_s // PAGE_S - FINE_PAGE_COUNT) * PAGE_S


def _get_motion(track: Track) -> tuple[Path, Course]:
    assert track.path is not None and track.course is not None
    return track.path, track.course


class TrackPaths:
    """A track's path ends where its passages do. The counts support it up to its course's time."""

    def __init__(
        self, geometry: Geometry, history: History, changes: TrackChanges, priors: Priors
    ) -> None:
        self._geometry, self._history, self._state = geometry, history, history.state
        self._changes = changes
        self._search = PathSearch(geometry, priors)
        self._detectors: Detectors | None = None
        self._subtracted: dict[Track, Path] = {}

    def start_path(self, track: Track, course: Course, fit: Fit) -> None:
        """Give `track` a path up to `course`, in place of the recent positions where it stood.

        A slow source is taken to stand at several points before its motion shows.
        """
        state, oldest_s = self._state, _find_oldest_s(fit.end_s)
        oldest_s = max(
            oldest_s, fit.edges_s.item(0), state.raw_first_s * (state.time_s < fit.end_s)
        )
        first_s, has_stood = min(course.since_s, course.time_s - 1), False
        waypoints: dict[int, Point] = {}
        for key in reversed(track.earlier_change_ids):
            change = state.changes.get(key)
            if change is None or change.end is None:
                continue
            if change.passage is not None:
                first_s, has_stood = max(first_s, change.end[1]), True
                break
            if change.end == change.start:
                continue
            if has_stood := change.start[0] < oldest_s:
                first_s = max(change.end[0] - LEAD_S, min(change.end[0], oldest_s))
                change.end, waypoints[first_s] = (first_s, first_s + 1), change.point
                self._history.reopen(change.end)
                break
            first_s = change.start[0]
            if not track.is_external:
                waypoints |= dict.fromkeys((change.start[1], change.end[0]), change.point)
            del state.changes[key]
            self._history.reopen(change.start)
        first_s = max(first_s, min(oldest_s, course.time_s - 1))
        path = build_moving_path(course, waypoints, first_s, self._geometry.slot_count)
        track.course, track.passage_ids = course, {}
        self._subtracted = {
            t: p for t, p in self._subtracted.items() if t.path and t in state.tracks
        }
        track.path = replace(path, end_s=first_s, fitted_s=course.time_s, has_stood=has_stood)

    def extend_path(self, track: Track, fit: Fit, end_s: int, course: Course | None = None) -> None:
        """Continue the path of `track` up to `end_s`: straight on, or else to `course`."""
        path, supported = _get_motion(track)
        first_s = path.end_s if course is None else min(path.end_s, supported.time_s)
        path = path.resample(max(_find_oldest_s(end_s), path.first_s - BEAM_KNOT_S), end_s)
        if course is not None:
            path = path.redirect(course, supported.time_s)
        track.path = replace(path, end_s=max(end_s, path.end_s))
        self._record_passages(track, fit, first_s, track.path.end_s)

    def is_due(self, track: Track, course: Course) -> bool:
        """Return whether the path of `track` needs a fit, now that a search has found `course`."""
        path, _ = _get_motion(track)
        period_s = min(FIT_PERIOD_S, (path.fitted_s - path.first_s) / 2)
        return course.time_s >= path.fitted_s + period_s or has_turned(self._geometry, path, course)

    def fit_paths(self, courses: dict[Track, Course], fit: Fit, end_s: int) -> None:
        """Fit the paths of the tracks in `courses` together, to the counts before `end_s`.

        Each track has been extended to `end_s`. Its item is where a search has found it since its
        own course, which is the anchor of its path.
        """
        geometry, changes = self._geometry, self._state.changes
        paths = [
            replace(path, anchor=course._replace(sd_m=geometry.spacing_m))
            for path, course in map(_get_motion, courses)
        ]
        first_s = max(_find_oldest_s(end_s), min(path.origin_s for path in paths))
        own = [changes[key] for t in courses for key in changes.keys() & t.passage_ids.values()]
        edges_s = choose_edges(geometry, paths, first_s, end_s)
        flicker = max(path.spreads.flicker for path in paths)
        window = PathWindow(geometry, self._history, fit, edges_s, own, flicker)
        paths, subtracted, steps_cps = self._search.improve_paths(
            window, paths, [*courses.values()]
        )
        for track, path, other in zip(courses, paths, subtracted, strict=True):
            track.path, track.steps_cps, self._subtracted[track] = path, steps_cps, other

    def accept_path(self, track: Track, fit: Fit, course: Course) -> None:
        """Subtract the path of `track`, which the counts support up to `course`."""
        path, previous = _get_motion(track)
        track.course, first_s = course, previous.time_s
        self._record_passages(track, fit, 0 if path.fitted_s == path.end_s else first_s, path.end_s)

    def end_path(self, track: Track, fit: Fit, *, has_left: bool) -> None:
        """Keep the passages of `track` as they are, or until its course's time if it `has_left`."""
        path, course = _get_motion(track)
        if has_left:
            track.path = replace(path, end_s=course.time_s)
            self._record_passages(track, fit, course.time_s, path.end_s)
        track.path, track.steps_cps, track.passage_ids = None, None, {}

    def rest_path(self, track: Track, fit: Fit, rest_s: int) -> tuple[Floats, Floats]:
        """End the passages of `track` at `rest_s`. Return the excess since, and its variance."""
        path, _ = _get_motion(track)
        times_s = np.arange(rest_s, path.end_s, KNOT_S, dtype=np.float64)
        rates_cps, slopes = path.compute_signature(self._get_detectors(fit), times_s)
        errors = (slopes[[X, Y]] ** 2).sum(axis=0).mean(axis=0) * path.sds_m[-1] ** 2
        for page, key in track.passage_ids.items():
            if page * PAGE_S >= rest_s:
                self._state.changes.pop(key, None)
        self._record_passages(track, fit, rest_s - 1, rest_s)
        self.end_path(track, fit, has_left=False)
        means_cps = rates_cps.mean(axis=0)
        return means_cps, rates_cps.var(axis=0) + (REST_SD**2 + errors) * means_cps**2

    def _get_detectors(self, fit: Fit) -> Detectors:
        """Return detectors for their flux, which no fit changes."""
        self._detectors = self._detectors or build_detectors(self._geometry, fit)
        return self._detectors

    def _record_passages(self, track: Track, fit: Fit, first_s: int, end_s: int) -> None:
        """Replace the passages of `track` in the pages from that of `first_s`, up to `end_s`."""
        (path, course), state = _get_motion(track), self._state
        if (other := self._subtracted.get(track)) is not None:
            is_fitted = (path.knot_times_s <= path.fitted_s)[:, None]
            other = other.resample(path.origin_s, path.knot_times_s.item(-1))
            points_m = np.where(is_fitted, other.points_m, path.points_m)
            path = replace(other, points_m=points_m, end_s=path.end_s)
        first_page = max(first_s, _find_oldest_s(end_s)) // PAGE_S
        first_s = max(first_page * PAGE_S, path.first_s)
        for page, key in list(track.passage_ids.items()):
            if first_page <= page < first_s // PAGE_S:  # its onset is later than it seemed
                state.changes.pop(key, None)
            if page < _find_oldest_s(end_s) // PAGE_S or key not in state.changes:
                del track.passage_ids[page]
        if end_s <= first_s:
            return
        span = first_s, end_s
        seconds, bounds_cps = predict_passage(self._get_detectors(fit), path, span, course.time_s)
        for page in range(first_s // PAGE_S, (end_s - 1) // PAGE_S + 1):
            span = max(page * PAGE_S, first_s), min((page + 1) * PAGE_S, end_s)
            rows = slice(span[0] - first_s, span[1] - first_s)
            point, excess = path.get_point(span[1]), np.max(bounds_cps[rows], axis=0)
            if page not in track.passage_ids:
                track.passage_ids[page] = state.add_change(build_transient(point, excess, span))
                self._changes.remember_change(track, track.passage_ids[page])
            change = state.changes[track.passage_ids[page]]
            change.point, change.excess, change.start, change.end = point, excess, span, span
            self._history.passages.store_seconds(change, seconds[:, rows])
