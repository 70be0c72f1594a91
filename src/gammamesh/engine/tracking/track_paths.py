"""Keeps each moving track's path fitted to the newest counts, and subtracted from the history."""

import itertools
import math
from collections.abc import Iterable, Mapping

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Floats, Point, Span
from gammamesh.engine.background.changes import Change, build_transient
from gammamesh.engine.background.history import FINE_PAGE_COUNT, Fit, History
from gammamesh.engine.background.readings import PAGE_S
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.scene.detectors import Detectors
from gammamesh.engine.scene.path import (
    BEAM_KNOT_S,
    KNOT_S,
    Path,
    X,
    Y,
    build_moving_path,
)
from gammamesh.engine.scene.path_departure import find_departure
from gammamesh.engine.scene.path_errors import predict_passage
from gammamesh.engine.scene.path_search import PathSearch, has_turned
from gammamesh.engine.scene.path_window import PathWindow, build_detectors, choose_edges
from gammamesh.engine.scene.priors import Kind, Priors
from gammamesh.engine.tracking.course import Course
from gammamesh.engine.tracking.track import Track
from gammamesh.engine.tracking.track_changes import TrackChanges

LEAD_S = 8
"""[tuned] A source may have begun to move this long before its standing excess changed."""

JOINT_SPACINGS, MAX_GROUP_SIZE = 3.0, 2
"""[spec] For the CPU: the distance within which paths are fitted together, and their number."""

MAX_REPORT_AGE_S = 24
"""[spec] A source that has moved is reported again sooner."""

REST_SD = 0.2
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
        self._search, self._source_prior = PathSearch(geometry, priors), priors[Kind.SOURCE]
        self._detectors: Detectors | None = None
        self._supports: dict[Track, float] = {}
        self._subtracted: dict[Track, Path] = {}
        self._trials: dict[Track, list[Path]] = {}

    def start_path(self, track: Track, course: Course, fit: Fit, path: Path | None) -> None:
        """Give `track` a `path`, or one up to `course`, in place of the points where it stood."""
        state = self._state
        first, replaced = self._plan_path(track, course, fit, state.changes)
        for key, change in replaced.items():
            self._history.reopen(change.end if change and change.end else state.changes[key].start)
            if change is None:
                del state.changes[key]
            else:
                state.changes[key].end = change.end
        track.course, track.path, track.passage_ids = course, path or first, {}
        for cache in self._supports, self._subtracted, self._trials:
            for other in [item for item in cache if item is track or item not in state.tracks]:
                del cache[other]

    def _plan_path(
        self, track: Track, course: Course, fit: Fit, changes: dict[int, Change]
    ) -> tuple[Path, dict[int, Change | None]]:
        """Return a first path of `track`, and what becomes of the `changes` that it replaces.

        A slow source is taken to stand at several points before its motion shows. The recent ones
        are removed, and an older one ends where the path begins.
        """
        state, oldest_s = self._state, max(_find_oldest_s(fit.end_s), fit.edges_s.item(0))
        oldest_s = max(oldest_s, state.raw_first_s * (state.time_s < fit.end_s))
        first_s, has_stood = min(course.since_s, course.time_s - 1), False
        waypoints: dict[int, Point] = {}
        replaced: dict[int, Change | None] = {}
        for key in reversed([*track.earlier_change_ids, track.change_id]):
            change = changes.get(key)
            if change is None or change.end is None:
                continue
            if change.passage is not None:
                first_s, has_stood = max(first_s, change.end[1]), True
                break
            if change.end == change.start:
                continue
            if has_stood := change.start[0] < oldest_s:
                first_s = max(change.end[0] - LEAD_S, min(change.end[0], oldest_s))
                replaced[key] = replace(change, end=(first_s, first_s + 1))
                waypoints[first_s] = change.point
                break
            first_s, replaced[key] = min(change.start[1], change.end[0] + 1) - 1, None
            if not track.is_external:
                waypoints |= dict.fromkeys((change.start[1], change.end[0]), change.point)
        first_s = max(first_s, min(oldest_s, course.time_s - 1))
        path = build_moving_path(course, waypoints, first_s, self._geometry.slot_count)
        fitted_s = first_s if waypoints else course.time_s
        return replace(path, end_s=first_s, fitted_s=fitted_s, has_stood=has_stood), replaced

    def find_departure(self, track: Track, course: Course, span: Span, fit: Fit) -> Path | None:
        """Return the path of a standing `track`, if it has moved since `span`, as on `course`."""
        geometry, end_s = self._geometry, fit.end_s
        changes = self._state.changes.copy()
        changes[track.change_id] = replace(changes[track.change_id], end=span)
        resting = course._replace(
            point=track.estimate.point,
            velocity_m_s=(0.0, 0.0),
            strength_cps=track.estimate.strength_cps,
        )
        plans = [self._plan_path(track, item, fit, changes) for item in (resting, course)]
        if any(path.first_s >= end_s for path, _ in plans):
            return None  # a restored state has passages that end after `fit`
        anchor = resting._replace(sd_m=geometry.spacing_m, time_s=span[0])
        starts = [replace(path, end_s=end_s, anchor=anchor) for path, _ in plans]
        courses = self.list_courses(end_s) | {track: resting}
        movers = [other for other in self.find_group(track, courses) if other is not track]
        paths = [self._anchor_path(other) for other in movers]
        window = self._build_window(movers, [*starts, *paths], changes | plans[0][1], fit, end_s)
        return find_departure(window, self._source_prior, starts, paths)

    def _build_window(
        self,
        tracks: Iterable[Track],
        paths: list[Path],
        changes: Mapping[int, Change | None],
        fit: Fit,
        end_s: int,
    ) -> PathWindow:
        """Return the window of `paths`, beside the `changes` that are no passages of `tracks`."""
        own_ids = {key for track in tracks for key in track.passage_ids.values()}
        others = [change for key, change in changes.items() if change and key not in own_ids]
        first_s = max(_find_oldest_s(end_s), min(path.origin_s for path in paths))
        edges_s = choose_edges(self._geometry, paths, first_s, end_s)
        flicker = max(path.spreads.flicker for path in paths)
        return PathWindow(self._geometry, self._history, fit, edges_s, others, flicker)

    def extend_path(self, track: Track, fit: Fit, end_s: int) -> None:
        """Continue the path of `track` straight on, up to `end_s`."""
        path, _ = _get_motion(track)
        first_s = path.end_s
        path = path.resample(max(_find_oldest_s(end_s), path.first_s - BEAM_KNOT_S), end_s)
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
        paths = [self._anchor_path(track) for track in courses]
        window = self._build_window(courses, paths, self._state.changes, fit, end_s)
        trials = max((self._trials.get(track, []) for track in courses), key=len)
        solution = self._search.improve_paths(window, paths, [*courses.values()], trials)
        for index, track in enumerate(courses):
            is_new = window.times_s > _get_motion(track)[1].time_s
            self._supports[track] = float(solution.gains[index][is_new].sum())
            self._subtracted[track], self._trials[track] = (
                solution.subtracted[index],
                solution.trials,
            )
            track.path, track.steps_cps = solution.paths[index], solution.steps_cps

    def group_tracks(self, courses: dict[Track, Course]) -> list[dict[Track, Course]]:
        """Split `courses` into the groups that are fitted together, from the closest pair on.

        A fit's time grows with the cube of its paths. It subtracts those of the other groups.
        """
        groups = {track: {track: course} for track, course in courses.items()}
        distances_m = {
            (one, other): math.dist(courses[one].point, courses[other].point)
            for one, other in itertools.combinations(courses, 2)
        }
        for one, other in sorted(distances_m, key=distances_m.__getitem__):
            is_near = distances_m[one, other] < JOINT_SPACINGS * self._geometry.spacing_m
            if is_near and len(joined := groups[one] | groups[other]) <= MAX_GROUP_SIZE:
                groups |= dict.fromkeys(joined, joined)
        return [group for track, group in groups.items() if track is next(iter(group))]

    def find_group(self, track: Track, courses: dict[Track, Course]) -> dict[Track, Course]:
        return next(group for group in self.group_tracks(courses) if track in group)

    def list_courses(self, end_s: int) -> dict[Track, Course]:
        """Return the courses of the tracks whose paths end at `end_s`."""
        return {
            track: track.course
            for track in self._state.tracks
            if track.course and track.path and track.path.end_s == end_s
        }

    def _anchor_path(self, track: Track) -> Path:
        """Return the path of `track`, anchored at a neighbor's recent report or at its course."""
        (path, course), reported = _get_motion(track), track.reported_course
        if reported and path.end_s - MAX_REPORT_AGE_S <= reported.time_s <= path.end_s:
            return replace(path, anchor=reported._replace(sd_m=max(reported.sd_m / 2, 1.0)))
        return replace(path, anchor=course._replace(sd_m=self._geometry.spacing_m))

    def measure_support(self, track: Track) -> float:
        """Return the evidence of the newest fit for `track`, in the counts since its course."""
        return self._supports.get(track, 0.0)

    def accept_path(self, track: Track, fit: Fit, course: Course) -> None:
        """Subtract the path of `track`, which the counts support up to `course`."""
        (path, previous), track.course = _get_motion(track), course
        if path.fitted_s == path.end_s:
            self._record_passages(track, fit, 0, path.end_s)
        elif previous.time_s < course.time_s:
            self._record_passages(track, fit, previous.time_s, path.end_s)

    def end_path(self, track: Track, fit: Fit, *, has_left: bool) -> None:
        """Keep the passages of `track` as they are, or until its course's time if it `has_left`."""
        path, course = _get_motion(track)
        if has_left:
            track.path = replace(path, end_s=course.time_s)
            self._record_passages(track, fit, course.time_s, path.end_s)
        track.path = track.steps_cps = track.reported_course = None
        track.passage_ids = {}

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
