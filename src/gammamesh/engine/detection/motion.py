"""Tests the hypothesis that a source moves on a straight path: a new one, or one that is known."""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Point, Singles
from gammamesh.engine.background.field import LENGTHS_M
from gammamesh.engine.background.history import Fit
from gammamesh.engine.counters.overload import is_wrapped_everywhere
from gammamesh.engine.detection.classifier import Candidate
from gammamesh.engine.detection.hypotheses import IMPOSSIBLE, compute_log_density, integrate_normal
from gammamesh.engine.detection.paths import CELL_SPACINGS, VELOCITY_LOG_PRIORS, PathGrid, PathSums
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.pacing import offer_pause
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.tracking.course import Course
from gammamesh.engine.tracking.source_meter import Seconds, SourceMeter
from gammamesh.engine.tracking.track import Track

ONSET_AGES_S = np.array([32, 22, 15, 10, 7, 4, 2])
"""The tested onsets of a new path. An older source is found as well from the oldest of them."""

NEW_STRENGTH_RATIOS = np.array([0.6, 1.0, 1.7, 2.9])
"""Of a standing source's strength, which understates that of a passing one."""

KNOWN_STRENGTH_RATIOS, KNOWN_STRENGTH_PRIOR = np.array([2 / 3, 1, 3 / 2]), np.array([1, 2, 1]) / 4
MOVING_SHARE = 0.25
"""[spec] Of the sources, and so of the false-alarm budget."""

MANEUVERS_PER_S = 0.015
"""[physics] How often a source turns, stops or starts."""

SURGE_M_S, SURGE_RATIO = 3.0, 1.5
"""[physics] Between two tests, a speed grows to at most the first value plus this multiple of it.
Otherwise a faint walker's track jumps to any new source, whose own arrival costs far more."""

MEMORY_SPACINGS, MIN_MEMORY_S, MAX_MEMORY_S = 2.0, 6, 22
"""How much of a known path gives its velocity."""

MAX_MEMORY_NATS = 12.0
"""[tuned] Earlier readings exclude no path by more: the grid's errors are of that size."""

DETECTOR_NATS, SECOND_NATS = 1.5, 1.5
"""The cost of each free amplitude of a burst, per detector and per second."""

RAIN_LENGTHS_M, RAIN_SDS = LENGTHS_M[-2:], np.array([0.03, 0.1, 0.3])
"""[physics] In counting errors of one second: rain adds up to 4 cps to 30 within the window."""

ITERATION_COUNT, START_COUNT = 3, 3


class Passage(NamedTuple):
    """A new path's Shiryaev-Roberts statistic, and those of the explanations without motion.

    `nats` is against no change or rain. `standing_nats` is a standing source's, and `burst_nats`
    that of bursts on one cable, on the same scale.
    """

    nats: float
    standing_nats: float
    burst_nats: float
    course: Course


class Continuation(NamedTuple):
    """The Bayes factor of a known source in the readings since its course, and its new course.

    `standing_nats` is that of whatever does not move. It is computed only for a departure.
    """

    nats: float
    course: Course
    standing_nats: float = IMPOSSIBLE


class MotionTest:
    def __init__(self, geometry: Geometry, meter: SourceMeter, typical_cps: float) -> None:
        self._geometry = geometry
        self._meter = meter
        self._typical_cps = typical_cps

    def find_passage(self, candidate: Candidate, fit: Fit, min_nats: float) -> Passage:
        """Test the paths that pass the peak `candidate` in the newest seconds of `fit`.

        Bursts and rain are tested only if the paths reach `min_nats`.
        """
        offer_pause()
        geometry, onsets_s = self._geometry, fit.end_s - ONSET_AGES_S
        seconds = self._meter.measure_seconds(None, fit, int(onsets_s[0]), fit.end_s)
        # A passing source is at the peak when its excess is highest there.
        scores = (seconds.excess * seconds.is_read) @ (candidate.template / seconds.variances)
        anchor_s = seconds.first_s + int(np.convolve(scores, [1, 2, 1], "same").argmax()) + 0.5
        lowest_cps = self._typical_cps / NEW_STRENGTH_RATIOS[0]
        strengths_cps = NEW_STRENGTH_RATIOS * max(candidate.strength_cps, lowest_cps)
        grid = PathGrid(
            geometry, seconds, candidate.point, strengths_cps, geometry.attenuation_per_m
        )
        sums = grid.sum_paths(candidate.point, anchor_s, onsets_s)
        log_priors = compute_log_density(np.log(strengths_cps / self._typical_cps)).clip(max=-1)
        log_priors += math.log((CELL_SPACINGS * geometry.spacing_m) ** 2 / geometry.area_m2)
        log_priors = log_priors + np.log(np.gradient(onsets_s))[:, None]
        standing_nats = _normalize(sums.nats[:, :, 0] + log_priors[..., None])[0]
        log_priors = log_priors[..., None] + VELOCITY_LOG_PRIORS
        total, weights = _normalize(sums.nats + log_priors[..., None].astype(np.float32))
        onset_s = int(onsets_s[weights.reshape(len(weights), -1).sum(axis=1).argmax()])
        course = _summarize(weights.sum(axis=0), sums, strengths_cps, anchor_s, onset_s, fit.end_s)
        nats, burst_nats = total + math.log(MOVING_SHARE), IMPOSSIBLE
        if _is_wrapped(seconds):
            nats = IMPOSSIBLE
        if nats >= min_nats:
            course = self._fit_strength(course, seconds, candidate.point, anchor_s, strengths_cps)
            burst_nats = fit_separable_excess(grid.scores) + PARAMETERS.burst_rate_nats
            burst_nats -= math.log(max(int(geometry.own.sum()), 1))
            null_nats = self._integrate_null(grid, fit)
            nats, standing_nats, burst_nats = (
                n - null_nats for n in (nats, standing_nats, burst_nats)
            )
        return Passage(nats, standing_nats, burst_nats, course)

    def _fit_strength(
        self, course: Course, seconds: Seconds, anchor: Point, anchor_s: float, tested_cps: Floats
    ) -> Course:
        """Fit `course` with higher strengths, while it has about the highest of `tested_cps`.

        Late readings can hold a whole passage, whose mean at one position is a small part of it.
        """
        for _ in range(ITERATION_COUNT):
            if course.strength_cps < tested_cps[-2:].mean():
                break
            tested_cps = tested_cps * (tested_cps[-2] / tested_cps[0])
            grid = PathGrid(
                self._geometry, seconds, anchor, tested_cps, self._geometry.attenuation_per_m
            )
            sums = grid.sum_paths(anchor, anchor_s, np.array([course.since_s]))
            weights = _normalize(sums.nats[0] + VELOCITY_LOG_PRIORS[:, None])[1]
            course = _summarize(weights, sums, tested_cps, anchor_s, course.since_s, course.time_s)
        return course

    def continue_course(
        self, track: Track, course: Course, fit: Fit, end_s: int, min_speed_m_s: float = 0.0
    ) -> Continuation:
        """Test for the source of `track` in the seconds from `course` up to `end_s`.

        The prior of its path is what the earlier seconds of the course gave, or a maneuver.
        """
        geometry = self._geometry
        memory_s = MEMORY_SPACINGS * geometry.spacing_m / (course.get_speed_m_s() + 1e-9)
        memory_s = min(max(memory_s, MIN_MEMORY_S), MAX_MEMORY_S)
        first_s = max(course.time_s - int(memory_s), course.since_s)
        strengths_cps = KNOWN_STRENGTH_RATIOS * course.strength_cps
        grid = PathGrid(
            geometry,
            self._meter.measure_seconds(track, fit, first_s, end_s),
            course.get_point((first_s + end_s) / 2),
            strengths_cps,
            track.estimate.attenuation_per_m,
        )
        sums = grid.sum_paths(course.point, course.time_s, np.array([first_s, course.time_s]))
        variance_m2 = course.sd_m**2 + (CELL_SPACINGS * geometry.spacing_m) ** 2
        squares = np.abs(sums.points_m - complex(*course.point)) ** 2 / variance_m2
        log_priors = np.log(KNOWN_STRENGTH_PRIOR)[:, None] + VELOCITY_LOG_PRIORS
        log_priors = np.subtract(log_priors[..., None], squares / 2, dtype=np.float32)
        earlier = sums.nats[0] - sums.nats[1]
        earlier *= min(1, MAX_MEMORY_NATS / (earlier.max() - earlier[:, 0].max() + 1e-9))
        straight_share = math.exp(-MANEUVERS_PER_S * (end_s - course.time_s))
        priors = straight_share * _normalize(log_priors + earlier)[1]
        priors += (1 - straight_share) * _normalize(log_priors)[1]
        log_weights = np.log(priors) + sums.nats[1]
        speeds_m_s = np.abs(sums.velocities_m_s)
        log_weights[:, speeds_m_s < min_speed_m_s] = IMPOSSIBLE
        if course.time_s - course.since_s >= MAX_MEMORY_S:
            max_speed_m_s = SURGE_M_S + SURGE_RATIO * course.get_speed_m_s()
            log_weights[:, speeds_m_s > max_speed_m_s] = IMPOSSIBLE
        nats, weights = _normalize(log_weights)
        if nats > 0 and fit.get_wetness() > PARAMETERS.dry_field:
            nats -= self._integrate_null(grid, fit, course.time_s - first_s)
        following = _summarize(weights, sums, strengths_cps, course.time_s, course.since_s, end_s)
        if min_speed_m_s and nats > 0:
            standing_nats = max(float(sums.nats[1, :, 0].max()), fit_separable_excess(grid.scores))
            return Continuation(nats, following, standing_nats)
        return Continuation(nats, following)

    def propose_drift(self, track: Track, fit: Fit, first_s: int) -> Course:
        """Return the course of a source that is taken to stand, if it has moved since `first_s`.

        Its estimate is then its position in the middle of the readings behind it.
        """
        geometry, estimate = self._geometry, track.estimate
        cited_s = track.citation.first_s if track.citation else track.first_s
        anchor_s = max((cited_s + track.last_s) / 2, first_s)
        strengths_cps = NEW_STRENGTH_RATIOS * estimate.strength_cps
        seconds = self._meter.measure_seconds(track, fit, first_s, fit.end_s)
        grid = PathGrid(
            geometry, seconds, estimate.point, strengths_cps, estimate.attenuation_per_m
        )
        sums = grid.sum_paths(estimate.point, anchor_s, np.array([first_s]))
        log_weights = sums.nats[0] + VELOCITY_LOG_PRIORS[:, None]
        log_weights[:, 0] = IMPOSSIBLE
        weights = _normalize(log_weights)[1]
        return _summarize(weights, sums, strengths_cps, anchor_s, first_s, fit.end_s)

    def _integrate_null(self, grid: PathGrid, fit: Fit, first_row: int = 0) -> float:
        """Return the Bayes factor of rain or no change, in `grid` from `first_row` on."""
        points = self._geometry.positions[grid.slots]
        squares_m2 = self._geometry.compute_squared_distances_m2(points)[:, grid.slots]
        nats = integrate_rain(grid.scores[first_row:], squares_m2)
        nats -= PARAMETERS.rain_start_nats * (fit.get_wetness() < PARAMETERS.dry_field)
        return float(np.logaddexp(0, nats))


def _is_wrapped(seconds: Seconds) -> bool:
    """Return whether the newest readings of all slots have wrapped. Their noise fits any path."""
    slots = np.flatnonzero(seconds.is_read.any(axis=0))
    excess_cps = seconds.excess[-1 - seconds.is_read[::-1, slots].argmax(axis=0), slots]
    return is_wrapped_everywhere(0 * excess_cps, excess_cps, seconds.rates_cps[slots])


def integrate_rain(scores: Floats, squares_m2: Floats) -> float:
    """Return the Bayes factor of a smooth error of the rain field that changes linearly in time.

    Its level and slope are Gaussian processes over the detectors, `squares_m2` apart.
    """
    times = np.arange(len(scores)) - (len(scores) - 1) / 2
    courses = np.array([np.ones(len(scores)), times / (times.std() + 1e-9)]) / math.sqrt(
        len(scores)
    )
    nats = []
    for length_m in RAIN_LENGTHS_M:
        kernel = np.exp(squares_m2 / (-2 * length_m**2))
        values, vectors = np.linalg.eigh(kernel + PARAMETERS.response_sd**2 * np.eye(len(kernel)))
        sds = np.sqrt(len(scores) * values) * RAIN_SDS[:, None, None]
        terms = integrate_normal(courses @ scores @ vectors, np.ones(1), 0.0, sds).sum(axis=2)
        nats.append((np.logaddexp.reduce(terms) - math.log(len(RAIN_SDS))).sum())
    return float(np.logaddexp.reduce(nats)) - math.log(len(nats))


def fit_separable_excess(scores: Floats) -> float:
    """Return the Bayes factor of the best excess in `scores` that is pattern times time course.

    Whatever does not move is of that form: a step, bursts, or a source with any shielding. The two
    factors are fitted in turn, from each of the detectors that stand out most.
    """
    best = 0.0
    for slot in np.argsort(-(np.maximum(scores, 0) ** 2).sum(axis=0))[:START_COUNT]:
        series = scores[:, slot]
        for _ in range(ITERATION_COUNT):
            course, cost = _fit_time_course(series)
            pattern = np.maximum(course @ scores, 0)
            gains = np.maximum(pattern**2 / 2 - DETECTOR_NATS, 0)
            best = max(best, float(gains.sum()) - cost)
            pattern *= gains > 0
            series = scores @ pattern / (np.linalg.norm(pattern) + 1e-9)
    return best


def _fit_time_course(series: Floats) -> tuple[Floats, float]:
    """Return the unit vector that explains `series` best, and its cost in nats.

    It is a step at any second, one level in any seconds, or any level in each second.
    """
    count = len(series)
    ranks = np.argsort(np.argsort(-series))
    sizes = np.arange(1, count + 1)
    is_free = (series > 0) & (series**2 > 2 * SECOND_NATS)
    courses = np.vstack([np.tri(count)[:, ::-1], ranks < sizes[:, None], series * is_free])
    costs = np.r_[np.zeros(count), PARAMETERS.burst_nats_per_s * sizes, SECOND_NATS * is_free.sum()]
    courses /= np.linalg.norm(courses, axis=1, keepdims=True) + 1e-9
    best = (np.maximum(courses @ series, 0) ** 2 / 2 - costs).argmax()
    return courses[best], float(costs[best])


def _normalize(log_weights: Floats | Singles) -> tuple[float, Floats]:
    """Return the log of the sum of the weights, and their shares of it."""
    peak = log_weights.max()
    weights = np.exp(np.maximum(log_weights - peak, -30))
    total = weights.sum()
    return float(peak + np.log(total)), weights / total


def _summarize(
    weights: Floats,
    sums: PathSums,
    strengths_cps: Floats,
    anchor_s: float,
    since_s: int,
    time_s: int,
) -> Course:
    """Return the mean at `time_s` of the paths with `weights` [strengths, velocities, offsets]."""
    shares = weights.sum(axis=0)
    points_m = sums.points_m + (time_s - anchor_s) * sums.velocities_m_s[:, None]
    mean_m = (shares * points_m).sum()
    return Course(
        point=_convert_to_point(mean_m),
        sd_m=math.sqrt((shares * np.abs(points_m - mean_m) ** 2).sum() / 2),
        velocity_m_s=_convert_to_point(shares.sum(axis=1) @ sums.velocities_m_s),
        strength_cps=math.exp(weights.sum(axis=(1, 2)) @ np.log(strengths_cps)),
        time_s=time_s,
        since_s=since_s,
    )


def _convert_to_point(value: complex) -> Point:
    return float(value.real), float(value.imag)
