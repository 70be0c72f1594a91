"""Follows each moving source, until it ends or stands again."""

import math

import numpy as np
from scipy.optimize import linear_sum_assignment

from gammamesh.engine.absence import CHANGE_ODDS
from gammamesh.engine.arrays import Floats, Point, Span
from gammamesh.engine.association import GRACE_S
from gammamesh.engine.companions import CompanionTest
from gammamesh.engine.course import Course
from gammamesh.engine.fit import Estimate
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import Fit
from gammamesh.engine.motion import MotionTest
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.parked_sources import ParkedSource, find_parked_sources
from gammamesh.engine.paths import CELL_SPACINGS
from gammamesh.engine.source_changes import MIN_SPEED_M_S
from gammamesh.engine.source_meter import SourceMeter
from gammamesh.engine.state import EngineState
from gammamesh.engine.step_evidence import MAX_PATH_S
from gammamesh.engine.track import Track, TrackState
from gammamesh.engine.track_changes import assume_estimate
from gammamesh.engine.tracker import (
    ESTIMATE_NATS,
    SETTLING_S,
    SIMULTANEOUS_S,
    STEP_S,
    Tracker,
    compute_velocity,
    is_displaced,
)

SETTLING_SPACINGS = 0.3
"""[tuned] A source that stays within this distance is at one position."""

CONCLUSIVE_NATS = 4 * ESTIMATE_NATS
"""[tuned] Where a fit and a course disagree, one with this much evidence replaces the other."""

READ_SHARE = 3 / 4
"""[physics] This share of those detectors surrounds a source."""


class MoverTracker:
    def __init__(
        self,
        geometry: Geometry,
        state: EngineState,
        tracker: Tracker,
        meter: SourceMeter,
        motion: MotionTest,
    ) -> None:
        self._geometry = geometry
        self._state = state
        self._tracker = tracker
        self._changes = tracker.changes
        self._meter = meter
        self._motion = motion

    def add_moving_track(self, course: Course, fit: Fit) -> Track:
        if self._is_beyond_site(course.point):
            course = self._rewind_course(course)
        estimate = assume_estimate(self._geometry, course.point, course.strength_cps)
        track = self._tracker.create_track(estimate, course.since_s, course.time_s - 1)
        self.move(track, (course.since_s - SIMULTANEOUS_S, course.since_s + 1), course, fit)
        track.first_course = course
        return track

    def _is_beyond_site(self, point: Point) -> bool:
        """Return whether `point` is outside the bounds, and in no neighbor's area."""
        is_own = self._geometry.own[self._tracker.list_nearest_slots(point)[0]]
        return bool(is_own) and self._geometry.get_distance_outside_m(point) > 0

    def _rewind_course(self, course: Course) -> Course:
        """Return `course` as of its last second among the region's detectors, if it has one."""
        margin_m = self._geometry.spacing_m / 2
        for time_s in range(course.time_s, course.since_s, -1):
            if self._geometry.get_distance_outside_m(point := course.get_point(time_s)) < -margin_m:
                return course._replace(point=point, time_s=time_s)
        return course

    def move(self, track: Track, span: Span, course: Course, fit: Fit) -> None:
        """Follow a source that started to move within `span`, and has reached `course`."""
        span = self._changes.end_change(track, span)
        track.state, track.changed_s = TrackState.MOVING, span[1]
        self._advance(track, course, span[0], ESTIMATE_NATS, fit)

    def follow_motion(self, track: Track, fit: Fit) -> None:
        """Continue the sequential test of a moving source's presence, and restart it on success."""
        while track.state is TrackState.MOVING:
            if track.course is None:
                self._tracker.start_motion(track, track.velocity_m_s)
            course = track.course
            assert course is not None
            if fit.end_s < course.time_s + STEP_S:
                self._changes.add_passage(track, course, (course.time_s - 1, fit.end_s), None)
                return
            is_behind = fit.end_s > course.time_s + MAX_PATH_S
            for length_s in (MAX_PATH_S // 4, MAX_PATH_S)[not is_behind :]:
                end_s = min(course.time_s + length_s, fit.end_s)
                nats, following, _ = self._motion.continue_course(track, course, fit, end_s)
                if nats >= CHANGE_ODDS:
                    self._advance(track, following, course.time_s, nats, fit)
                    break
            else:
                self._changes.add_passage(track, following, (course.time_s, end_s), None)
                # A path out of the detectors' sight is never excluded, so the boundary closes in.
                boundary = PARAMETERS.support_nats * ((end_s - course.time_s) / MAX_PATH_S - 1)
                if nats > boundary and not is_behind:
                    return
                if self._is_observed(course, end_s):
                    self._tracker.end(track, (end_s - 1, end_s), fit)
                else:  # no reading has shown it to leave, so the change test takes over
                    self._settle(track, end_s, None)

    def settle_parked_sources(
        self, tracks: list[Track], companions: CompanionTest, fit: Fit
    ) -> list[ParkedSource]:
        """Give each source that stands in the counts of `tracks` a standing track, if one lacks it.

        Return those sources, or none if the model is unchanged.
        """
        first_s, end_s = span = fit.end_s - SETTLING_S, fit.end_s
        live = [track for track in tracks if track.state is not TrackState.ENDED]
        sources = find_parked_sources(self._meter, companions, tracks, fit, first_s) if live else []
        if not sources:
            return []
        distances_m = np.array(
            [[math.dist(s.estimate.point, t.estimate.point) for t in live] for s in sources]
        )
        is_near = distances_m < PARAMETERS.separation_spacings * self._geometry.spacing_m
        is_allowed = is_near | [[source.is_certain or len(sources) == 1] for source in sources]
        pairs = zip(*linear_sum_assignment(distances_m + 1e9 * ~is_allowed), strict=True)
        matches = {row: live[column] for row, column in pairs if is_allowed[row, column]}
        is_unlisted = any(
            source.is_certain
            and (row not in matches or is_displaced(matches[row].estimate, source.estimate))
            for row, source in enumerate(sources)
        )
        is_stale = any(track.course and track.last_s < first_s for track in matches.values())
        if not (is_unlisted or is_stale):
            return []
        for row, source in enumerate(sources):
            if row in matches or source.is_certain:
                track = matches.get(row) or self._tracker.create_track(
                    source.estimate, first_s, end_s - 1
                )
                self._park(track, source, span)
        return sources

    def _park(self, track: Track, source: ParkedSource, span: Span) -> None:
        estimate, window, is_certain = source
        self._changes.end_change(track, (span[1] - 1, span[1]))
        self._tracker.set_estimate(track, estimate, window, estimate.point, *span)
        self._settle(track, span[1], window.excess)
        track.is_companion |= is_certain

    def _is_observed(self, course: Course, end_s: int) -> bool:
        """Return whether most readings around `course` are known, from its time up to `end_s`."""
        return bool(
            self._tracker.compute_read_shares(course.point, course.time_s, end_s).mean() > 1 / 2
        )

    def _find_read_end_s(self, course: Course, first_s: int) -> int:
        """Return the end of the newest second of `course` that has most readings around it.

        If none since `first_s` has, that is the newest of those that have the most.
        """
        shares = self._tracker.compute_read_shares(course.point, first_s, course.time_s)
        return course.time_s - int(np.argmax(shares[::-1].clip(max=READ_SHARE)))

    def _settle(self, track: Track, end_s: int, steps: Floats | None) -> None:
        track.state, track.course, track.velocity_m_s = TrackState.STANDING, None, (0.0, 0.0)
        self._changes.add_standing_change(track, (end_s - 1, end_s), steps)

    def _advance(self, track: Track, course: Course, first_s: int, nats: float, fit: Fit) -> None:
        """Accept `course`, for which the readings since `first_s` gave `nats`.

        The estimate is a standing source's fit to the newest readings, so that an audit can repeat
        it. Its position is brought up to their end. A course can run ahead of them.
        """
        spacing_m, speed_m_s = self._geometry.spacing_m, course.get_speed_m_s()
        end_s = course.time_s
        read_s = self._find_read_end_s(course, min(max(first_s, course.since_s), end_s - 1))
        length_s = min((end_s - first_s) * ESTIMATE_NATS / nats, spacing_m / (speed_m_s + 1e-9))
        length_s = int(min(max(length_s, 1), read_s - course.since_s))
        window = self._meter.measure_mean(track, fit, read_s - length_s, read_s, read_s - length_s)
        point, read_point = course.get_point(read_s - length_s / 2), course.get_point(read_s)
        radius_m = max(2 * course.sd_m, CELL_SPACINGS * spacing_m)
        expected = assume_estimate(self._geometry, point, course.strength_cps)
        expected = expected._replace(radius_m=radius_m)
        estimate = self._meter.locate_source(
            window, point, track.estimate.attenuation_per_m, PARAMETERS.support_nats / 2
        )
        if estimate is None or not self._tracker.is_consistent(estimate, expected):
            if estimate and track.citation and _is_conclusive(estimate, course, spacing_m):
                # The fringe of a strong source sustains any weaker course near it.
                course = course._replace(
                    point=estimate.point, strength_cps=estimate.strength_cps, since_s=end_s - 1
                )
                point = read_point = estimate.point
            else:
                # A few detectors locate no source, so a well supported course is the estimate.
                # Away from all detectors its distance trades against its strength without limit.
                is_among = self._geometry.compute_distances_m(point).min() < spacing_m
                is_stale = (
                    is_among
                    and nats > CONCLUSIVE_NATS
                    and not self._tracker.is_consistent(track.estimate, expected)
                )
                estimate = (
                    expected if is_stale or not (track.citation or track.is_external) else None
                )
        if estimate is not None:
            x_m, y_m = np.add(estimate.point, read_point) - point
            is_precise = estimate.radius_m < spacing_m / 2
            blur_m = speed_m_s * (length_s / 2 + STEP_S)
            estimate = estimate._replace(
                point=(float(x_m), float(y_m)) if is_precise else read_point,
                radius_m=math.hypot(estimate.radius_m, blur_m),
            )
            if not self._is_leaving_unlisted(track, estimate):
                self._tracker.set_estimate(
                    track, estimate, window, point, read_s - length_s, read_s
                )
        rest_point = track.course.rest_point if track.course else None
        # A strong source's posterior is a single cell, whose error is uniform.
        sd_m = max(course.sd_m, CELL_SPACINGS * spacing_m / math.sqrt(12))
        reach_m = SETTLING_SPACINGS * spacing_m + 2 * sd_m
        is_resting = rest_point is not None and math.dist(rest_point, course.point) < reach_m
        track.course = course._replace(rest_point=rest_point if is_resting else course.point)
        if max(speed_m_s, math.hypot(*track.velocity_m_s)) >= MIN_SPEED_M_S:
            track.velocity_m_s = course.velocity_m_s
        elif rest_point is not None and not is_resting:  # too slow for the paths' velocities
            track.velocity_m_s = compute_velocity(rest_point, course.point, end_s - track.changed_s)
        self._changes.add_passage(track, course, (first_s, end_s), window.excess)
        if not is_resting:
            track.changed_s = end_s - 1
        elif track.last_s >= max(track.changed_s + SETTLING_S, read_s - 1):
            self._settle(track, end_s, window.excess)
        elif read_s > track.changed_s + 2 * SETTLING_S:  # the readings show it, but give no fit
            radius_m = math.hypot(track.estimate.radius_m, math.dist(track.estimate.point, point))
            estimate = track.estimate._replace(radius_m=radius_m, statistic=0.0)
            self._tracker.set_estimate(track, estimate, window, point, read_s - length_s, read_s)
            self._settle(track, end_s, window.excess)

    def _is_leaving_unlisted(self, track: Track, estimate: Estimate) -> bool:
        """Return whether `estimate` would take a new `track` off the site before it can alarm."""
        is_new = self._state.time_s <= track.found_s + GRACE_S and track.citation is not None
        is_late = track.last_s < track.found_s - STEP_S
        is_inside = self._geometry.get_distance_outside_m(track.estimate.point) <= 0
        return is_new and is_late and is_inside and self._is_beyond_site(estimate.point)


def _is_conclusive(estimate: Estimate, course: Course, spacing_m: float) -> bool:
    """Return whether `estimate` is a precise fit of a stronger source than `course` has."""
    is_precise = estimate.radius_m < spacing_m / 2 and estimate.statistic > CONCLUSIVE_NATS
    return is_precise and estimate.strength_cps > course.strength_cps
