"""Locates a source: Apollonius candidates, iterative pruning, then a likelihood fit.

The likelihood is Poisson in its normal form: each mean count has the variance of its own fitted
rate, plus that of the background and a scatter about the inverse-square law. Position and strength
come from the posterior on a grid, because near a detector it is far from Gaussian.
"""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, Point
from gammamesh.engine.counters.diagnosis import OVERLOAD_CPS, OVERLOAD_RATIO
from gammamesh.engine.counters.overload import find_overloaded, is_wrapped_everywhere
from gammamesh.engine.detection.apollonius import list_candidates
from gammamesh.engine.detection.hypotheses import compute_log_density
from gammamesh.engine.detection.occlusion import OcclusionTest
from gammamesh.engine.detection.strength_fit import fit_strengths
from gammamesh.engine.geometry import SHARED_POSITION_SPACINGS, Geometry, build_grid
from gammamesh.engine.pacing import offer_pause
from gammamesh.model.config.detection import DetectionConfig

SCATTERS = (0.12, 0.25, 0.5)
ATTENUATIONS_PER_M = (0.0, 1 / 400, 1 / 250, 1 / 170, 1 / 108, 1 / 70)
RADIUS_FACTOR = 1.08
"""Alarms select favorable noise and sources are anisotropic, so the posterior is too narrow."""

POSITION_FLOOR = 0.08
"""Added to the radius in quadrature for survey errors and shielding, in detector spacings."""

MIN_MODE_SHARE = 0.05
"""[spec] A second mode with this share of the posterior belongs in the 95% circle."""

MIN_MIRROR_S = 32
"""[tuned] A circle from fewer seconds omits a near image, or it would hide a walker's move."""

SIGHTLINE_RADIUS_M = 0.01
"""A sightline names its detectors by position, because a plan revision can change their slots."""

CHANGE_SIGMAS = 3.0
"""[tuned] The z from which counts differ from a known source's signal."""

STRENGTH_FLOOR = 0.07
_UNIT_GRID = build_grid(np.linspace(-1, 1, 15), np.linspace(-1, 1, 15))
_UNIT_STEP = 1 / 7
SLOT_COUNT, PLATEAU_SLOT_COUNT = 48, 128
NEARBY_REACH = 1.5
"""In spacings: how far from its last position a standing source is still the same one."""

NEAREST_SLOT_COUNT = 12
PLATEAU_RATIO, PLATEAU_COUNT = 3.0, 8
"""[physics] An unclipped source lifts fewer detectors to within this factor of its highest."""
UNIFORM_SHARE, DOUBLED_SHARE = 0.9, 0.5
"""[physics] Of the detectors, and of their background: rain lifts them by less."""
CEILING_NATS = 9.0
"""[tuned] Odds against counters with a ceiling, so that shielding is not taken for one."""
SEARCH_SPACINGS, PLATEAU_SEARCH_SPACINGS = 4.0, 8.0
"""[tuned] The half-width of the grid on which a strong source is sought."""


class Measurement(NamedTuple):
    """Per slot: the mean count above `background`, its variance, and the readings behind it."""

    excess: Floats
    variance: Floats
    reading_count: Floats
    background: Floats

    def select(self, slots: Indexes) -> "Measurement":
        return Measurement(*(values[slots] for values in self))

    def restrict(self, slots: Indexes) -> "Measurement":
        """Return a copy in which only `slots` have readings."""
        reading_count = np.zeros_like(self.reading_count)
        reading_count[slots] = self.reading_count[slots]
        return self._replace(reading_count=reading_count)


class Estimate(NamedTuple):
    """`log_sd` is the standard deviation of log(strength_cps). `statistic` is in nats.

    `mode` is the likeliest position and strength. It fits the readings better than the means do
    when the posterior is a ring around one detector. For a source behind walls, its strength is
    what the walls pass, and `sightlines` has the x_m, y_m and gain of each detector that gets more.
    """

    point: Point
    radius_m: float
    strength_cps: float
    log_sd: float
    statistic: float
    attenuation_per_m: float
    saturated: bool = False
    mode: tuple[Point, float] | None = None
    sightlines: tuple[tuple[float, float, float], ...] = ()


class JointEstimate(NamedTuple):
    """A source as the scene fits it beside all others. It adds `signal` [slots], in cps."""

    estimate: Estimate
    signal: Floats


def compute_statistic(window: Measurement, responses: Floats) -> float:
    """Return the nats in `window` of a source with `responses`, at its likeliest strength."""
    weights = responses / (
        window.variance + np.maximum(window.excess, 0) / (3 * window.reading_count)
    )
    score = max(float(weights @ window.excess), 0.0)
    return 0.5 * score**2 / (float(weights @ responses) + 1e-300)


def compute_radius_m(deviations_m: Floats, weights: Floats) -> float:
    """Return the radius that holds 95% of the `weights` of `deviations_m` [points, 2]."""
    distances_m = np.hypot(*deviations_m.T)
    order = distances_m.argsort()
    return float(np.interp(0.95, weights[order].cumsum(), distances_m[order]))


def _widen_radius(geometry: Geometry, radius_m: float) -> float:
    return math.hypot(RADIUS_FACTOR * radius_m, POSITION_FLOOR * geometry.spacing_m)


def _list_plateau(window: Measurement) -> Indexes:
    """Return the slots near the highest excess, if there are more than a point source leaves."""
    excess = window.excess * (window.reading_count > 0)
    peak_cps = excess.max(initial=0)
    slots = np.flatnonzero(excess > peak_cps / PLATEAU_RATIO)
    return slots if peak_cps > OVERLOAD_CPS / 2 and len(slots) >= PLATEAU_COUNT else slots[:0]


def _is_uniform(window: Measurement) -> bool:
    """Return whether nearly all detectors have doubled, and by as much: all are saturated."""
    is_read = window.reading_count > 0
    excess = window.excess[is_read]
    is_flat = excess > np.maximum(
        excess.max(initial=0) / PLATEAU_RATIO, DOUBLED_SHARE * window.background[is_read]
    )
    return bool(is_flat.sum() >= max(UNIFORM_SHARE * len(excess), PLATEAU_COUNT))


class SourceFit:
    """Fits one source to `window` [slots], whose `slots` are ordered by distance from `anchor`."""

    def __init__(
        self,
        geometry: Geometry,
        config: DetectionConfig,
        slots: Indexes,
        window: Measurement,
        anchor: Point,
        attenuation_per_m: float,
    ) -> None:
        self._geometry = geometry
        self._typical_cps = get_typical_strength(geometry, config)
        self._anchor = anchor
        self._attenuation_per_m = attenuation_per_m
        is_linear = window.excess + window.background < config.saturation_cps
        self._is_saturated = not is_linear.all()
        self._statistic_inputs = slots, window
        if np.count_nonzero(is_linear) >= 8:
            slots, window = slots[is_linear], window.select(np.flatnonzero(is_linear))
        self._slots, self._window = slots, window
        self._shares = 1 / window.reading_count
        # The model is less exact far from the source, where other sources also weigh more.
        distances_m = geometry.compute_distances_m(anchor)[slots]
        self._scatter_shape = 1 + (distances_m / (distances_m[0] + 2.5 * geometry.spacing_m)) ** 2
        self._scatter = SCATTERS[0]
        self._ceiling_cps = 0.0

    def locate(self) -> Estimate:
        """Return the posterior mean, and the radius around it that holds 95% of the posterior."""
        center = self._prune_candidates()
        axes_m = np.eye(2) * self._geometry.spacing_m
        for iteration in range(7):
            points = center + _UNIT_GRID @ axes_m.T
            weights, log_strengths, log_variances = self._compute_posterior(points)
            shift_m = weights @ points - center
            center = center + shift_m
            deviations_m = points - center
            covariance = (deviations_m.T * weights) @ deviations_m
            covariance += (0.5 * _UNIT_STEP) ** 2 * axes_m @ axes_m.T
            next_axes_m = 3.6 * np.linalg.cholesky(covariance)
            ratios = np.abs(np.diag(next_axes_m) / np.diag(axes_m))
            is_settled = ratios.min() > 0.45 and ratios.max() < 1.25
            if iteration < 3 and self._select_nuisances(points[weights.argmax()]):
                is_settled = False
            if is_settled or np.abs(next_axes_m).max() > 20 * self._geometry.spacing_m:
                break
            axes_m = next_axes_m
        radius_m = compute_radius_m(deviations_m, weights)
        log_strength = float(weights @ log_strengths)
        log_variance = float(weights @ (log_variances + (log_strengths - log_strength) ** 2))
        return self._build_estimate(
            center, points[weights.argmax()], radius_m, math.exp(log_strength), log_variance
        )

    def enclose_modes(self, estimate: Estimate, other: Floats) -> Estimate:
        """Return `estimate` with a radius that includes a mode at `other`, if that is likely."""
        self._select_nuisances(np.array(estimate.point))
        grid_m = estimate.radius_m * _UNIT_GRID[::2]
        points = np.concatenate([estimate.point + grid_m, other + grid_m])
        weights = self._compute_posterior(points)[0]
        if weights[len(grid_m) :].sum() < MIN_MODE_SHARE:
            return estimate
        return estimate._replace(radius_m=estimate.radius_m + math.dist(estimate.point, other))

    def _evaluate(self, points: Floats, count: int | None = None) -> Floats:
        """Return [3, points] as `fit_strengths` does, from the nearest `count` detectors."""
        offer_pause()
        window = self._window
        out = np.empty((3, len(points)))
        scatters = self._scatter * self._scatter_shape
        overloads_cps = np.maximum(OVERLOAD_CPS, OVERLOAD_RATIO * window.background)
        fit_strengths(
            self._geometry.compute_responses(points, self._slots[:count], self._attenuation_per_m),
            np.array([window.excess, window.variance, self._shares, scatters, overloads_cps]),
            self._ceiling_cps,
            out,
        )
        return out

    def _prune_candidates(self) -> Floats:
        """Return the best candidate. Each round adds detectors and drops the worse half."""
        positions = self._geometry.positions[self._slots[:9]]
        roots = list_candidates(positions[:, :3], self._window.excess[:9] / positions[:, 3])
        is_near = np.hypot(*(roots - self._anchor).T) < 2 * self._geometry.spacing_m
        points = np.concatenate([[self._anchor], roots[is_near]])
        if self._window.excess.max() > OVERLOAD_CPS / 2:
            return self._search_strong_source(points)
        for count in (6, 12, None):
            order = np.argsort(-self._evaluate(points, count)[0])
            points = points[order[: (len(points) + 1) // 2]]
        best: Floats = points[0]
        return best

    def _search_strong_source(self, candidates: Floats) -> Floats:
        """Return the best point of a grid, because the nearest detectors may be overloaded.

        Also decide whether the scatter widens with distance, and whether the counters have a
        ceiling, which is then the highest excess. An even scatter alone can gain more than
        CEILING_NATS, so it is also tried without a ceiling.
        """
        spacing_m, self._scatter = self._geometry.spacing_m, SCATTERS[1]
        grids = [candidates, self._anchor + SEARCH_SPACINGS * spacing_m * _UNIT_GRID]
        if len(plateau := _list_plateau(self._window)):
            center = self._geometry.positions[self._slots[plateau], :2].mean(axis=0)
            grids.append(center + PLATEAU_SEARCH_SPACINGS * spacing_m * _UNIT_GRID)
            self._scatter_shape[:] = 1
        points, even = np.concatenate(grids), np.ones_like(self._scatter_shape)
        models = [(0.0, self._scatter_shape), (0.0, even), (float(self._window.excess.max()), even)]
        # A wrong position and a wrong attenuation are a local optimum, so the site's is tried too.
        attenuations = dict.fromkeys((self._attenuation_per_m, self._geometry.attenuation_per_m))
        choices = [(*model, attenuation) for attenuation in attenuations for model in models]
        results: list[tuple[float, Floats]] = []
        for self._ceiling_cps, self._scatter_shape, self._attenuation_per_m in choices:
            best = points[self._evaluate(points)[0].argmax()]
            nearby = best + spacing_m * _UNIT_GRID
            nats = self._evaluate(nearby)[0] - CEILING_NATS * (self._ceiling_cps > 0)
            results.append((nats.max(), nearby[nats.argmax()]))
        index = int(np.argmax([result[0] for result in results]))
        self._ceiling_cps, self._scatter_shape, self._attenuation_per_m = choices[index]
        return results[index][1]

    def _compute_posterior(self, points: Floats) -> tuple[Floats, Floats, Floats]:
        """Return each point's weight, and the mean and variance of its log strength."""
        log_likelihoods, strengths_cps, informations = self._evaluate(points)
        errors_cps = 1 / np.sqrt(informations)
        strengths_cps = np.maximum(strengths_cps, errors_cps)
        log_strengths, log_errors = np.log(strengths_cps), errors_cps / strengths_cps
        log_priors = compute_log_density(log_strengths - math.log(self._typical_cps))
        log_weights = log_likelihoods + log_priors + np.log(log_errors)
        weights = np.exp(log_weights - log_weights.max())
        return weights / weights.sum(), log_strengths, log_errors**2

    def _select_nuisances(self, point: Floats) -> bool:
        """Choose the scatter and attenuation that fit `point` best. Return whether one changed."""
        window = self._window
        if np.count_nonzero(window.excess**2 > 16 * window.variance) < 8:
            return False
        previous = self._scatter, self._attenuation_per_m
        scores = {}
        for self._attenuation_per_m in ATTENUATIONS_PER_M:
            for self._scatter in SCATTERS:
                choice = self._scatter, self._attenuation_per_m
                scores[choice] = self._evaluate(point[None])[0, 0]
        self._scatter, self._attenuation_per_m = previous
        if max(scores.values()) < self._evaluate(point[None])[0, 0] + 1.5:
            return False
        self._scatter, self._attenuation_per_m = max(scores, key=scores.__getitem__)
        return True

    def _build_estimate(
        self,
        center: Floats,
        mode: Floats,
        radius_m: float,
        strength_cps: float,
        log_variance: float,
    ) -> Estimate:
        slots, window = self._statistic_inputs
        responses = self._geometry.compute_responses(mode[None], slots, self._attenuation_per_m)[0]
        return Estimate(
            point=(float(center[0]), float(center[1])),
            radius_m=_widen_radius(self._geometry, radius_m),
            strength_cps=float(strength_cps),
            log_sd=math.sqrt(log_variance + STRENGTH_FLOOR**2),
            statistic=compute_statistic(window, responses),
            attenuation_per_m=self._attenuation_per_m,
            saturated=self._is_saturated or self._ceiling_cps > 0,
            mode=((float(mode[0]), float(mode[1])), float(self._evaluate(mode[None])[1, 0])),
        )


def predict_excess(geometry: Geometry, estimate: Estimate) -> Floats:
    """Return the excess cps that `estimate` adds at each slot."""
    point, strength_cps = estimate.mode or (estimate.point, estimate.strength_cps)
    responses = geometry.compute_responses(np.array([point]), None, estimate.attenuation_per_m)
    gains = np.ones(geometry.slot_count)
    for x_m, y_m, gain in estimate.sightlines if estimate.mode else ():
        gains[geometry.compute_distances_m((x_m, y_m)) < SIGHTLINE_RADIUS_M] = gain
    excess: Floats = strength_cps * gains * responses[0]
    return excess


def get_typical_strength(geometry: Geometry, config: DetectionConfig) -> float:
    """Return the prior's median: the target, or less where detectors are close enough to see it."""
    closeness = geometry.spacing_m / config.reference_distance_m
    return config.target_strength_cps * min(closeness**2, 1.0)


class Locator:
    """Fits sources to measurements of all slots."""

    def __init__(self, geometry: Geometry, config: DetectionConfig) -> None:
        self._geometry = geometry
        self._config = config

    def select_slots(self, window: Measurement, point: Point) -> Indexes:
        """Return the SLOT_COUNT nearest slots with readings, in that order.

        Around a plateau the nearest may all be overloaded, so more are spread over all distances.
        """
        slots = np.argsort(self._geometry.compute_distances_m(point))
        slots = slots[window.reading_count[slots] > 0]
        if len(_list_plateau(window)):
            count = min(len(slots), PLATEAU_SLOT_COUNT)
            return slots[np.linspace(0, len(slots) - 1, count).round().astype(np.int64)]
        return slots[:SLOT_COUNT]

    def locate(
        self, window: Measurement, point: Point, attenuation_per_m: float | None = None
    ) -> Estimate | None:
        """Return the source near `point`, or None if `window` does not locate one."""
        geometry, estimate = self._geometry, None
        if _is_uniform(window):
            return self._enclose_plateau(window)
        if attenuation_per_m is None:
            attenuation_per_m = geometry.attenuation_per_m
        for _ in range(2):
            slots = self.select_slots(window, point)
            if len(slots) == 0:
                return None
            fit = SourceFit(
                geometry, self._config, slots, window.select(slots), point, attenuation_per_m
            )
            estimate, anchor = fit.locate(), point
            point = estimate.point
            if math.dist(point, anchor) < geometry.spacing_m:
                break
        # Without a peak in the readings, the fit drifts off to a distant source of any strength.
        nearest_m = geometry.compute_distances_m(point)[slots[0]]
        is_lost = estimate is None or max(estimate.radius_m, nearest_m / 2) > 6 * geometry.spacing_m
        model = (
            predict_excess(geometry, estimate) if estimate and not is_lost else 0 * window.excess
        )
        readings = np.array([model, window.excess, window.background])
        if is_wrapped_everywhere(*readings[:, window.reading_count > 0]):
            return self._enclose_plateau(window)
        if is_lost or estimate is None:
            return None
        return self.locate_occluded(window, estimate) or self.enclose_mirror(window, estimate)

    def enclose_mirror(self, window: Measurement, estimate: Estimate) -> Estimate:
        """Widen `estimate` if its image across its two nearest masts fits `window` about as well.

        A row of detectors has the same counts for a source on either side.
        """
        geometry, slots = self._geometry, self.select_slots(window, estimate.point)
        positions = geometry.positions[slots, :2] @ (1, 1j)
        others = positions[
            abs(positions - positions[:1]) > SHARED_POSITION_SPACINGS * geometry.spacing_m
        ]
        if estimate.saturated or not len(others):
            return estimate
        origin, end, point = complex(positions[0]), complex(others[0]), complex(*estimate.point)
        image = origin + (end - origin) * ((point - origin) / (end - origin)).conjugate()
        if abs(image - point) < 2 * estimate.radius_m:  # one mode, which the fit has integrated
            return estimate
        is_new = window.reading_count.max() < MIN_MIRROR_S
        if is_new and abs(image - point) < geometry.spacing_m:
            return estimate
        middle = (image + point) / 2
        inputs = slots, window.select(slots), (middle.real, middle.imag), estimate.attenuation_per_m
        fit = SourceFit(geometry, self._config, *inputs)
        return fit.enclose_modes(estimate, np.array([image.real, image.imag]))

    def locate_occluded(self, window: Measurement, estimate: Estimate) -> Estimate | None:
        """Return a source behind walls, if `estimate` misfits `window` and walls explain that."""
        if estimate.saturated:
            return None
        geometry, slots = self._geometry, self.select_slots(window, estimate.point)
        window, typical_cps = window.select(slots), get_typical_strength(geometry, self._config)
        variances = window.variance + window.excess.clip(0) / window.reading_count
        source = OcclusionTest(geometry, slots, window.excess, variances, typical_cps).find_source(
            predict_excess(geometry, estimate)[slots], estimate.attenuation_per_m
        )
        if source is None:
            return None
        x_m, y_m = center = source.weights @ source.points
        sightlines = np.column_stack([geometry.positions[slots, :2], source.gains])
        estimate = Estimate(
            point=(float(x_m), float(y_m)),
            radius_m=_widen_radius(
                geometry, compute_radius_m(source.points - center, source.weights)
            ),
            strength_cps=math.exp(source.log_strength),
            log_sd=math.sqrt(source.log_variance + STRENGTH_FLOOR**2),
            statistic=0.0,
            attenuation_per_m=geometry.attenuation_per_m,
            mode=(source.mode, source.passed_cps),
            sightlines=tuple(map(tuple, sightlines[source.gains > 1].tolist())),
        )
        statistic = compute_statistic(window, predict_excess(geometry, estimate)[slots])
        return estimate._replace(statistic=statistic) if estimate.sightlines else None

    def has_further_source(self, window: Measurement, signal: Floats, point: Point) -> bool:
        """Return whether `window` still holds `signal` [slots], and a source near `point` too.

        That source must explain the surplus better than a multiple of `signal` does.
        """
        surplus = window._replace(excess=window.excess - signal)
        variances = window.variance + window.excess.clip(0) / window.reading_count.clip(1)
        sds = np.sqrt(variances + (STRENGTH_FLOOR * signal) ** 2)
        sigmas = surplus.excess / sds * (window.reading_count > 0)
        has_dropped = (sigmas[signal > CHANGE_SIGMAS * sds] < -CHANGE_SIGMAS).any()
        if has_dropped or (further := self.locate(surplus, point)) is None:
            return False
        shapes = np.array([signal, predict_excess(self._geometry, further)]) / sds
        growth, added = (shapes @ sigmas).clip(0) ** 2 / (np.vecdot(shapes, shapes) + 1e-30)
        return bool(added > growth + CHANGE_SIGMAS**2)

    def _enclose_plateau(self, window: Measurement) -> Estimate:
        """Return the center of a uniform `window`, and the least strength that lifts it all."""
        geometry, slots = self._geometry, np.flatnonzero(window.reading_count > 0)
        center = geometry.positions[slots, :2].mean(axis=0)
        point = float(center[0]), float(center[1])
        responses = geometry.compute_responses(center[None], slots)[0]
        excess, variance = window.excess[slots], window.variance[slots]
        return Estimate(
            point=point,
            radius_m=float(geometry.compute_distances_m(point)[slots].max()),
            strength_cps=float(np.median(excess) / responses.min()),
            log_sd=1.0,
            statistic=float(excess @ (excess / variance)) / 2,
            attenuation_per_m=geometry.attenuation_per_m,
            saturated=True,
        )

    def is_doubtful(self, window: Measurement, estimate: Estimate) -> bool:
        """Return whether the nearest detectors are silent, or something larger lifts the others."""
        geometry = self._geometry
        distances_m = geometry.compute_distances_m(estimate.point) + 1e9 * ~geometry.active
        if self._is_surrounded(window, estimate):
            return False
        is_read = window.reading_count[distances_m.argsort()[:NEAREST_SLOT_COUNT]] > 0
        is_strong = estimate.strength_cps > 10 * self._config.target_strength_cps
        if not is_read[:4].any() or (is_strong and is_read.mean() < 0.7):
            return True
        model = predict_excess(geometry, estimate)
        is_far = (distances_m > 2.5 * geometry.spacing_m) & (window.reading_count > 0)
        surplus = (window.excess - 2 * model)[is_far].sum()
        return bool(
            surplus > 5 * math.sqrt(window.variance[is_far].sum()) and surplus > model[is_far].sum()
        )

    def _is_surrounded(self, window: Measurement, estimate: Estimate) -> bool:
        """Return whether a plateau lies on all sides of `estimate`, so its center is saturated."""
        offsets_m = self._geometry.positions[_list_plateau(window), :2] - estimate.point
        angles = np.sort(np.arctan2(*offsets_m.T))
        is_sharp = len(angles) > 0 and estimate.radius_m < self._geometry.spacing_m
        return bool(is_sharp and np.diff(angles, append=angles[0] + math.tau).max() < math.pi)

    def predict_ceiling(self, estimate: Estimate) -> Floats:
        """Return about the most that `estimate` adds at each slot, given its errors."""
        geometry = self._geometry
        distances_m = np.hypot(
            geometry.compute_distances_m(estimate.point), geometry.positions[:, 2]
        )
        closer_m = np.maximum(distances_m - estimate.radius_m / 2, distances_m / 1.5)
        clear_air = estimate._replace(
            attenuation_per_m=min(estimate.attenuation_per_m, geometry.attenuation_per_m),
            mode=None if estimate.sightlines else estimate.mode,
        )
        ceiling: Floats = predict_excess(geometry, clear_air) * (distances_m / closer_m) ** 2
        return ceiling

    def find_overloaded(self, window: Measurement, estimate: Estimate) -> Indexes:
        """Return the slots that wrap, clip or fold back, if any does."""
        model = predict_excess(self._geometry, estimate) * (window.reading_count > 0)
        return find_overloaded(
            model, window.excess, window.background, has_ceiling=estimate.saturated
        )
