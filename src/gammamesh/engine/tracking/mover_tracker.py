"""Follows each moving source, until it ends or stands again.

A sequential test of the straight paths from a source's course decides whether it is still there.
Once it is, the paths of adjacent moving sources are fitted together, and each gives a new course.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Point, Span
from gammamesh.engine.background import smoother
from gammamesh.engine.background.history import Fit, History
from gammamesh.engine.background.readings import PAGE_S
from gammamesh.engine.counters.overload import find_misreading_counters
from gammamesh.engine.detection.classifier import PEAK_REACH
from gammamesh.engine.detection.fit import Estimate, Measurement, predict_excess
from gammamesh.engine.detection.motion import MotionTest
from gammamesh.engine.detection.paths import CELL_SPACINGS
from gammamesh.engine.detection.quarantine import Quarantines
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.association import GRACE_S, is_beyond_site
from gammamesh.engine.incidents.evidence import NORMAL_95
from gammamesh.engine.pacing import offer_pause
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.path import Path
from gammamesh.engine.scene.path_departure import REST_SPACINGS
from gammamesh.engine.scene.priors import Kind, Priors
from gammamesh.engine.tracking.absence import CHANGE_ODDS
from gammamesh.engine.tracking.continuation import MIN_SPEED_M_S, list_successors
from gammamesh.engine.tracking.course import Course
from gammamesh.engine.tracking.source_meter import SourceMeter, compute_absence_nats
from gammamesh.engine.tracking.step_evidence import MAX_PATH_S
from gammamesh.engine.tracking.track import SUPPORT_S, Track, TrackState
from gammamesh.engine.tracking.track_changes import assume_estimate
from gammamesh.engine.tracking.track_paths import TrackPaths
from gammamesh.engine.tracking.tracker import (
    ESTIMATE_NATS,
    SETTLING_S,
    SIMULTANEOUS_S,
    STEP_S,
    Tracker,
)
from gammamesh.model.status import DetectorFault

MAX_STEP_S = MAX_PATH_S // 4
"""[tuned] A source is followed through a longer interval in steps of this length."""

DISPLACEMENT_SQUARES = 11.0
"""[tuned] A standing source whose shift has this chi-square is tested for a path."""

MIN_RETEST_S = 4
"""[spec] For the CPU: between the first two such tests. Each further interval is longer."""

STEP_FAULTS = DetectorFault.HIGH, DetectorFault.LOW, DetectorFault.BURSTING
"""What a source that passes a detector can be taken for."""

PATH_NATS = 6.0
"""[tuned] What the newest knots of a fitted path can gain from noise."""

BRAKING_S = 12
"""[physics] A walker who has come within that distance of a position stands after this long."""

CONCLUSIVE_NATS, MAX_ESTIMATE_AGE_S = 4 * ESTIMATE_NATS, 12
"""[tuned] A course replaces an estimate that it has left behind: with this evidence, or by then."""

MAX_SLOWDOWN, MAX_UNNOTICED_S = 2.0, 12
"""[tuned] A departure's mean speed over its last one, and how long it goes unnoticed once the
source is half a spacing away."""

READ_SHARE = 3 / 4
"""[physics] This share of the nearest detectors surrounds a source."""


def _lacks_path(track: Track, fit: Fit) -> bool:
    return track.path is None and track.course is not None and track.course.time_s <= fit.end_s


class MoverTracker:
    def __init__(
        self,
        geometry: Geometry,
        history: History,
        tracker: Tracker,
        meter: SourceMeter,
        motion: MotionTest,
        quarantines: Quarantines,
        priors: Priors,
    ) -> None:
        self._geometry, self._history, self._state = geometry, history, history.state
        self._tracker = tracker
        self._meter = meter
        self._motion = motion
        self._quarantines = quarantines
        self._departure_tests: dict[Track, tuple[int, int]] = {}
        self._faint_cps = priors[Kind.SOURCE].levels[0][1]
        self._paths = TrackPaths(geometry, history, tracker.changes, priors)

    def add_moving_track(self, course: Course, fit: Fit) -> Track:
        if is_beyond_site(self._geometry, course.point):
            course = self._rewind_course(course)
        estimate = assume_estimate(self._geometry, course.point, course.strength_cps)
        track = self._tracker.create_track(estimate, course.since_s, course.time_s - 1)
        self.move(track, (course.since_s, course.since_s + 1), course, fit)
        return track

    def accept_departure(self, track: Track, fit: Fit) -> bool:
        """Follow a standing `track` if a path explains its counts. Return whether it does."""
        change, end_s = self._state.changes[track.change_id], fit.end_s
        due_s, interval_s = self._departure_tests.get(track, (0, MIN_RETEST_S))
        if end_s < max(due_s, change.start[1] + STEP_S):
            return False
        self._departure_tests = {
            t: v for t, v in self._departure_tests.items() if v[0] + PAGE_S > end_s
        }
        if self._score_displacement(track, fit, change.start[1]) < DISPLACEMENT_SQUARES:
            return False
        self._departure_tests[track] = end_s + interval_s, min(interval_s + STEP_S, PAGE_S)
        first_s = max(change.start[1], end_s - MAX_PATH_S)
        counts = self._history.store.read(first_s + 1, end_s - 1, end_s)
        if find_misreading_counters(counts).mean() > 1 / 2:
            return False  # wrapped counts jump at random, which fits any path
        course, span = self._motion.propose_drift(track, fit, first_s), (first_s, first_s + 1)
        path = self._paths.find_departure(track, course, span, fit)
        if path is None or self._is_other_source(track, path, fit):
            return False
        self.move(track, span, path.build_course(end_s, path.first_s), fit, path)
        return True

    def _is_other_source(self, track: Track, path: Path, fit: Fit) -> bool:
        """Return whether `path` has jumped from a settled `track` to a source that passes by.

        A path explains only one source, so it gives up a faint one for another's counts. It is then
        farther away than its speed explains, or the counts do not show that the first has gone.
        """
        spacing_m, end_s = self._geometry.spacing_m, fit.end_s
        times_s = np.arange(path.first_s, end_s + 1)
        distances_m = np.hypot(*(path.locate(times_s) - track.estimate.point).T)
        left_s = int(times_s[distances_m < spacing_m / 2].max(initial=path.first_s))
        # The first fit of a slow source spans its drift, so only the time since then counts.
        # A faint source that is found later than MAX_PATH_S after its onset has stood meanwhile.
        fitted_s = max(track.changed_s, min(track.found_s, track.first_s + MAX_PATH_S))
        if distances_m[-1] < spacing_m or left_s < fitted_s + SETTLING_S:
            return False
        speed_m_s = path.build_course(end_s, path.first_s).get_speed_m_s() + MIN_SPEED_M_S
        travel_m = MAX_SLOWDOWN * speed_m_s * min(end_s - left_s, MAX_UNNOTICED_S)
        if distances_m[-1] > spacing_m / 2 + travel_m:
            return True
        times_s = times_s[times_s >= times_s[distances_m < spacing_m].max(initial=left_s)]
        first_s = min(int(times_s[0]), end_s - 1)
        window = self._meter.measure_mean(track, fit, first_s, end_s, left_s)
        passing_cps = path.strength_cps * self._geometry.compute_responses(path.locate(times_s))
        window = window._replace(excess=window.excess - passing_cps.mean(axis=0))
        return compute_absence_nats(window, track.signal) <= 0

    def _score_displacement(self, track: Track, fit: Fit, first_s: int) -> float:
        """Return the highest chi-square of a recent step in the track's position or strength."""
        is_recent = fit.edges_s[:-1] >= max(first_s, fit.end_s - MAX_PATH_S)
        scores, informations = fit.outputs[is_recent, : smoother.INFORMATION + 1].swapaxes(0, 1)
        offsets_m = REST_SPACINGS * self._geometry.spacing_m * np.vstack([np.eye(2), -np.eye(2)])
        responses = self._geometry.compute_responses(track.estimate.point + offsets_m)
        slopes = np.vstack([responses[:2] - responses[2:], track.signal])
        matrices = informations[:, None] * slopes @ slopes.T
        matrices += np.eye(len(slopes)) * (1e-9 * matrices + 1e-30)  # a bin may lack readings
        totals = scores @ slopes.T
        squares = np.vecdot(totals, np.linalg.solve(matrices, totals[..., None])[..., 0])
        return float(squares.max(initial=0))

    def move(
        self, track: Track, span: Span, course: Course, fit: Fit, path: Path | None = None
    ) -> None:
        """Follow a source that started to move within `span`, and has reached `course`."""
        span = self._tracker.changes.end_change(track, span)
        track.state, track.changed_s = TrackState.MOVING, span[1]
        fit = self._start_path(track, course, fit, path)
        self._advance(track, span[0], ESTIMATE_NATS, fit)

    def get_interval_s(self, track: Track) -> int:
        """Return the time between the tests of a moving `track`: longer while it is slow."""
        travel_m = 2 * STEP_S * math.hypot(*track.velocity_m_s)
        is_slow = travel_m < REST_SPACINGS * self._geometry.spacing_m
        is_known = track.path is not None and track.path.end_s > track.path.first_s + PAGE_S
        return STEP_S * (1 + (is_slow and is_known))

    def start_paths(self, fit: Fit) -> bool:
        """Subtract the sources that have been found to move in this review. Return if any has."""
        tracks = [track for track in self._state.tracks if _lacks_path(track, fit)]
        self.follow_motion(tracks, fit)
        return bool(tracks)

    def follow_motion(self, tracks: list[Track], fit: Fit) -> None:
        """Continue the tests of the moving `tracks`, and their paths, up to the end of `fit`."""
        for track in tracks:
            if track.course is None:
                self._tracker.start_motion(track, track.velocity_m_s)
            if track.course and _lacks_path(track, fit):
                fit = self._start_path(track, track.course, fit, None)
        while ends_s := {t: t.path.end_s for t in tracks if t.path and t.path.end_s < fit.end_s}:
            end_s = min(min(ends_s.values()) + MAX_STEP_S, fit.end_s)
            self._follow_paths([track for track in ends_s if ends_s[track] < end_s], fit, end_s)

    def _start_path(self, track: Track, course: Course, fit: Fit, path: Path | None) -> Fit:
        """Fit the path of `track` up to `course`. Return `fit` with that path subtracted."""
        self._paths.start_path(track, course, fit, path)
        assert track.path is not None
        track.followed_s = self._state.time_s
        self._withdraw_faults(track.path)
        if track.path.first_s < course.time_s:
            self._paths.extend_path(track, fit, course.time_s)
            courses = self._paths.find_group(track, self._paths.list_courses(course.time_s))
            self._paths.fit_paths(courses, fit, course.time_s)
            course = courses[track] = track.path.build_course(course.time_s, course.since_s)
            for other in courses:
                self._paths.accept_path(other, fit, courses[other])
            track.velocity_m_s = course.velocity_m_s
        return self._history.repeat_fit(fit)

    def _withdraw_faults(self, path: Path) -> None:
        """Release the detectors that were taken for faulty while `path` passed them."""
        geometry, quarantines = self._geometry, self._quarantines
        squares_m2 = geometry.compute_squared_distances_m2(path.points_m).min(axis=0)
        for slot, item in list(self._state.quarantines.items()):
            is_near = squares_m2[slot] < (PEAK_REACH * geometry.spacing_m) ** 2
            is_step = item.fault in STEP_FAULTS and item.first_s >= path.first_s - SIMULTANEOUS_S
            if is_near and is_step and quarantines.is_quarantined(slot):
                quarantines.withdraw(slot)
                self._history.update_bins()

    def _follow_paths(self, tracks: list[Track], fit: Fit, end_s: int) -> None:
        """Test each of `tracks` up to `end_s`, beside the others, and end it or accept its path."""
        for track in tracks:
            self._paths.extend_path(track, fit, end_s)
        previous = {track: track.course for track in tracks if track.course}
        found = {track: self._search_course(track, previous[track], fit, end_s) for track in tracks}
        supports = {track: nats for track, (nats, _) in found.items()}
        # A path out of the detectors' sight is never excluded, so the boundary closes in.
        shares = {track: (end_s - previous[track].time_s) / MAX_PATH_S for track in tracks}
        present = [
            track
            for track, nats in supports.items()
            if nats > PARAMETERS.support_nats * min(shares[track] - 1, 0)
            or (shares[track] < 1 and self._awaits_remnant(track, previous[track], fit, end_s))
        ]
        for track in tracks:
            if track not in present:
                self._end(track, previous[track], fit, end_s)
        for courses in self._paths.group_tracks({track: found[track][1] for track in present}):
            if not any(map(self._paths.is_due, courses, courses.values())):
                continue
            self._paths.fit_paths(courses, fit, end_s)
            for track in courses:  # beside another source, only the joint fit tells them apart
                supports[track] = max(
                    supports[track], self._paths.measure_support(track) - PATH_NATS
                )
        for track in present:
            course = previous[track]
            if supports[track] >= CHANGE_ODDS and track.path:
                course = track.path.build_course(end_s, course.since_s)
            self._paths.accept_path(
                track, fit, course._replace(rest_point=previous[track].rest_point)
            )
        for track in present:
            if supports[track] >= CHANGE_ODDS:
                self._advance(track, previous[track].time_s, supports[track], fit)
            elif shares[track] >= 1 or self._is_superseded(track, previous[track], end_s):
                self._end(track, previous[track], fit, end_s)

    def _is_superseded(self, track: Track, course: Course, end_s: int) -> bool:
        """Return whether `course` has lost its source, and a newer track may have found it.

        A path that misses a turn predicts no counts, so only the timeout would end it.
        """
        is_lost = end_s > course.time_s + SUPPORT_S
        speed_m_s = course.get_speed_m_s()
        return is_lost and bool(list_successors(self._geometry, self._state, track, speed_m_s))

    def _search_course(
        self, track: Track, course: Course, fit: Fit, end_s: int
    ) -> tuple[float, Course]:
        """Return the evidence for `track` from its `course` up to `end_s`, and where it is then."""
        reported = track.reported_course
        if reported and course.time_s < reported.time_s <= end_s:
            moved = reported._replace(point=reported.get_point(end_s), time_s=end_s)
            return CHANGE_ODDS, moved
        if end_s < course.time_s + self.get_interval_s(track):
            return 0.0, course._replace(point=course.get_point(end_s), time_s=end_s)
        offer_pause()
        return self._motion.continue_course(track, course, fit, end_s)[:2]

    def _end(self, track: Track, course: Course, fit: Fit, end_s: int) -> None:
        """End a source that the counts since `course` exclude. Without them, it may stand there."""
        shares = self._tracker.compute_read_shares(course.point, course.time_s, end_s)
        if shares.mean() > 1 / 2:
            window = self._measure_rest(track, course, fit, end_s)
            remnant = window and self._locate_remnant(track, course, window)
            self._paths.end_path(track, fit, has_left=True)
            if window and remnant:
                self._tracker.set_estimate(
                    track, remnant, window, course.point, course.time_s, end_s
                )
                self._settle(track, course.time_s + 1)
            else:
                self._tracker.end(track, (end_s - 1, end_s), fit)
        else:
            self._paths.end_path(track, fit, has_left=False)
            self._settle(track, end_s)

    def _awaits_remnant(self, track: Track, course: Course, fit: Fit, end_s: int) -> bool:
        """Return whether the counts neither show nor exclude a faint source where `track` rested.

        A path has one strength, so the counts also exclude one that is shielded after it parks.
        """
        if (window := self._measure_rest(track, course, fit, end_s)) is None:
            return False
        faint = assume_estimate(self._geometry, course.point, self._faint_cps)
        nats = compute_absence_nats(window, predict_excess(self._geometry, faint))
        return nats < PARAMETERS.exclusion_nats and not self._locate_remnant(track, course, window)

    def _measure_rest(
        self, track: Track, course: Course, fit: Fit, end_s: int
    ) -> Measurement | None:
        """Return the excess from `course` up to `end_s`, if `track` had come to rest by then."""
        if course.time_s - track.changed_s < SIMULTANEOUS_S or end_s <= course.time_s:
            return None
        return self._meter.measure_mean(track, fit, course.time_s, end_s, course.time_s)

    def _locate_remnant(self, track: Track, course: Course, window: Measurement) -> Estimate | None:
        estimate = self._meter.locate_source(
            window, course.point, track.estimate.attenuation_per_m, PARAMETERS.change_nats
        )
        reach_m = self._geometry.spacing_m / 2
        return estimate if estimate and math.dist(estimate.point, course.point) < reach_m else None

    def _settle(self, track: Track, end_s: int) -> None:
        """Leave `track` to the tests of standing sources, from `end_s` on."""
        track.state, track.course, track.velocity_m_s = TrackState.STANDING, None, (0.0, 0.0)
        self._tracker.changes.add_standing_change(track, (end_s - 1, end_s), None)

    def _advance(self, track: Track, first_s: int, nats: float, fit: Fit) -> None:
        """Estimate `track` at its course, for which the readings since `first_s` gave `nats`."""
        spacing_m, course = self._geometry.spacing_m, track.course
        assert course is not None
        track.velocity_m_s = course.velocity_m_s
        reach_m = REST_SPACINGS * spacing_m + 2 * course.sd_m
        if course.rest_point is None or math.dist(course.rest_point, course.point) >= reach_m:
            track.course, track.changed_s = (
                course._replace(rest_point=course.point),
                course.time_s - 1,
            )
        read_s = self._find_read_end_s(course, min(max(first_s, course.since_s), course.time_s - 1))
        if read_s > track.changed_s + SETTLING_S:
            self._park(track, course, read_s, fit)
        else:
            length_s = (course.time_s - first_s) * ESTIMATE_NATS / nats
            length_s = min(length_s, spacing_m / (course.get_speed_m_s() + 1e-9))
            length_s = max(min(length_s, read_s - course.since_s), 1)
            self._locate_moving(track, course, (read_s - int(length_s), read_s), nats, fit)

    def _park(self, track: Track, course: Course, end_s: int, fit: Fit) -> None:
        """Estimate a source that has rested at `course` for the SETTLING_S before `end_s`."""
        first_s = end_s - SETTLING_S
        window = self._meter.measure_mean(track, fit, first_s, end_s, first_s)
        expected = self._assume_estimate(course, course.point)
        estimate = self._meter.locate_source(window, course.point, track.estimate.attenuation_per_m)
        if estimate is None or not self._tracker.is_consistent(estimate, expected):
            estimate = expected
        self._tracker.set_estimate(track, estimate, window, course.point, first_s, end_s)
        rest_s = max(first_s + BRAKING_S, self._state.edges_s.item(0) + 1)
        excess_cps, variances = self._paths.rest_path(track, fit, rest_s)
        self._settle(track, rest_s)
        self._tracker.changes.set_rest_prior(track, excess_cps, variances)

    def _locate_moving(
        self, track: Track, course: Course, span: Span, nats: float, fit: Fit
    ) -> None:
        """Fit a standing source to the readings of `span`, so that an audit can repeat that.

        The path rests on far more readings, so its position and strength are published wherever
        that fit's errors allow them. The position is that at the end of `span`.
        """
        spacing_m, (first_s, end_s) = self._geometry.spacing_m, span
        window = self._meter.measure_mean(track, fit, first_s, end_s, first_s)
        point, end_point = course.get_point((first_s + end_s) / 2), course.get_point(end_s)
        expected = self._assume_estimate(course, point)
        estimate = self._meter.locate_source(
            window, point, track.estimate.attenuation_per_m, PARAMETERS.support_nats / 2
        )
        if estimate is None or not self._tracker.is_consistent(estimate, expected):
            # A few detectors locate no source, so a well supported course is the estimate.
            # Away from all detectors its distance trades against its strength without limit.
            is_among = self._geometry.compute_distances_m(point).min() < spacing_m
            is_due = nats > CONCLUSIVE_NATS or end_s > track.last_s + MAX_ESTIMATE_AGE_S
            is_stale = (
                is_among and is_due and not self._tracker.is_consistent(track.estimate, expected)
            )
            is_shown = compute_absence_nats(window, predict_excess(self._geometry, expected)) < 0
            if not (is_stale and is_shown) and (track.citation or track.is_external):
                return
            estimate = expected
        blur_m = course.get_speed_m_s() * ((end_s - first_s) / 2 + STEP_S)
        radius_m = math.hypot(estimate.radius_m, blur_m)
        if estimate.radius_m < min(spacing_m / 2, math.dist(estimate.point, point)):
            x_m, y_m = np.add(estimate.point, end_point) - point
            end_point = float(x_m), float(y_m)
        if abs(math.log(course.strength_cps / estimate.strength_cps)) < NORMAL_95 * estimate.log_sd:
            estimate = estimate._replace(strength_cps=course.strength_cps)
        estimate = estimate._replace(point=end_point, radius_m=radius_m)
        if not self._is_leaving_unlisted(track, estimate):
            self._tracker.set_estimate(track, estimate, window, point, first_s, end_s)

    def _assume_estimate(self, course: Course, point: Point) -> Estimate:
        radius_m = max(2 * course.sd_m, CELL_SPACINGS * self._geometry.spacing_m)
        estimate = assume_estimate(self._geometry, point, course.strength_cps)
        return estimate._replace(radius_m=radius_m)

    def _find_read_end_s(self, course: Course, first_s: int) -> int:
        """Return the end of the newest second of `course` that has most readings around it.

        If none since `first_s` has, that is the newest of those that have the most.
        """
        shares = self._tracker.compute_read_shares(course.point, first_s, course.time_s)
        return course.time_s - int(np.argmax(shares[::-1].clip(max=READ_SHARE)))

    def _rewind_course(self, course: Course) -> Course:
        """Return `course` as of its last second among the region's detectors, if it has one."""
        margin_m = self._geometry.spacing_m / 2
        for time_s in range(course.time_s, course.since_s, -1):
            if self._geometry.get_distance_outside_m(point := course.get_point(time_s)) < -margin_m:
                return course._replace(point=point, time_s=time_s)
        return course

    def _is_leaving_unlisted(self, track: Track, estimate: Estimate) -> bool:
        """Return whether `estimate` would take a new `track` off the site before it can alarm."""
        is_new = self._state.time_s <= track.found_s + GRACE_S and track.citation is not None
        is_late = track.last_s < track.found_s - STEP_S
        is_inside = self._geometry.get_distance_outside_m(track.estimate.point) <= 0
        return is_new and is_late and is_inside and is_beyond_site(self._geometry, estimate.point)
