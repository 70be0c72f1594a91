"""Locates a source: Apollonius candidates, iterative pruning, then a likelihood fit.

The likelihood is Poisson in its normal form: each mean count has the variance of its own fitted
rate, plus that of the background and a scatter about the inverse-square law. Position and strength
come from the posterior on a grid, because near a detector it is far from Gaussian.
"""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.apollonius import list_candidates
from gammamesh.engine.arrays import Floats, Indexes, Point, compile_kernel
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.scanner import Measurement
from gammamesh.engine.strength_prior import compute_log_density, get_typical_strength
from gammamesh.model.config.detection import DetectionConfig

SCATTERS = (0.12, 0.25, 0.5)
ATTENUATIONS_PER_M = (0.0, 1 / 400, 1 / 250, 1 / 170, 1 / 108, 1 / 70)
RADIUS_FACTOR = 1.08
"""Alarms select favorable noise and sources are anisotropic, so the posterior is too narrow."""

POSITION_FLOOR = 0.08
"""Added to the radius in quadrature for survey errors and shielding, in detector spacings."""

STRENGTH_FLOOR = 0.07
_UNIT_GRID = build_grid(np.linspace(-1, 1, 15), np.linspace(-1, 1, 15))
_UNIT_STEP = 1 / 7


class Estimate(NamedTuple):
    """`log_sd` is the standard deviation of log(strength_cps). `statistic` is in nats.

    `mode` is the likeliest position and strength. It fits the readings better than the means do
    when the posterior is a ring around one detector.
    """

    point: Point
    radius_m: float
    strength_cps: float
    log_sd: float
    statistic: float
    attenuation_per_m: float
    saturated: bool = False
    mode: tuple[Point, float] | None = None


@compile_kernel
def _fit_strengths(
    responses: Floats,
    excesses: Floats,
    variances: Floats,
    shares: Floats,
    scatters: Floats,
    out: Floats,
) -> None:
    """Fill `out` [3, points] with the log likelihood, strength and information of each point.

    The scatter applies to the mean of the model and the data, which bounds the pull of a detector
    that another source lifts or that an obstacle shields.
    """
    for point in range(len(responses)):
        row = responses[point]
        strength = information = 0.0
        for iteration in range(3):
            score, information = 0.0, 1e-40
            for slot in range(len(row)):
                observed = max(excesses[slot], 0.0)
                model = strength * row[slot] if iteration else observed
                spread = scatters[slot] * 0.5 * (model + observed)
                weight = row[slot] / (variances[slot] + model * shares[slot] + spread * spread)
                score += weight * excesses[slot]
                information += weight * row[slot]
            strength = max(score / information, 0.0)
        squares, determinant, log_determinant = 0.0, 1.0, 0.0
        for slot in range(len(row)):
            model = strength * row[slot]
            spread = scatters[slot] * 0.5 * (model + max(excesses[slot], 0.0))
            variance = variances[slot] + model * shares[slot] + spread * spread
            squares += (excesses[slot] - model) ** 2 / variance
            determinant *= variance / variances[slot]
            if determinant > 1e200:
                log_determinant += math.log(determinant)
                determinant = 1.0
        out[0, point] = -0.5 * (squares + log_determinant + math.log(determinant))
        out[1, point], out[2, point] = strength, information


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
        distances_m = np.hypot(*deviations_m.T)
        order = distances_m.argsort()
        radius_m = float(np.interp(0.95, weights[order].cumsum(), distances_m[order]))
        log_strength = float(weights @ log_strengths)
        log_variance = float(weights @ (log_variances + (log_strengths - log_strength) ** 2))
        return self._build_estimate(
            center, points[weights.argmax()], radius_m, math.exp(log_strength), log_variance
        )

    def fit_strength(self, radius_m: float) -> Estimate:
        """Return the strength and attenuation of a source at the anchor."""
        point = np.array(self._anchor)
        self._scatter_shape[:] = 1
        self._select_nuisances(point)
        _, strength_cps, information = self._evaluate(point[None])[:, 0]
        strength_cps = max(strength_cps, 1e-6)
        log_variance = min(1 / (information * strength_cps**2), 1.0)
        return self._build_estimate(point, point, radius_m, strength_cps, log_variance)

    def _evaluate(self, points: Floats, count: int | None = None) -> Floats:
        """Return [3, points] as `_fit_strengths` does, from the nearest `count` detectors."""
        window = self._window
        out = np.empty((3, len(points)))
        _fit_strengths(
            self._geometry.compute_responses(points, self._slots[:count], self._attenuation_per_m),
            window.excess,
            window.variance,
            self._shares,
            self._scatter * self._scatter_shape,
            out,
        )
        return out

    def _prune_candidates(self) -> Floats:
        """Return the best candidate. Each round adds detectors and drops the worse half."""
        positions = self._geometry.positions[self._slots[:9]]
        roots = list_candidates(positions, self._window.excess[:9])
        is_near = np.hypot(*(roots - self._anchor).T) < 2 * self._geometry.spacing_m
        points = np.concatenate([[self._anchor], roots[is_near]])
        for count in (6, 12, None):
            order = np.argsort(-self._evaluate(points, count)[0])
            points = points[order[: (len(points) + 1) // 2]]
        best: Floats = points[0]
        return best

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
        weights = responses / (
            window.variance + np.maximum(window.excess, 0) / (3 * window.reading_count)
        )
        statistic = 0.5 * max(weights @ window.excess, 0) ** 2 / (weights @ responses)
        return Estimate(
            point=(float(center[0]), float(center[1])),
            radius_m=math.hypot(
                RADIUS_FACTOR * radius_m, POSITION_FLOOR * self._geometry.spacing_m
            ),
            strength_cps=float(strength_cps),
            log_sd=math.sqrt(log_variance + STRENGTH_FLOOR**2),
            statistic=float(statistic),
            attenuation_per_m=self._attenuation_per_m,
            saturated=self._is_saturated,
            mode=((float(mode[0]), float(mode[1])), float(self._evaluate(mode[None])[1, 0])),
        )


def predict_excess(geometry: Geometry, estimate: Estimate) -> Floats:
    """Return the excess cps that `estimate` adds at each slot."""
    point, strength_cps = estimate.mode or (estimate.point, estimate.strength_cps)
    responses = geometry.compute_responses(np.array([point]), None, estimate.attenuation_per_m)
    excess: Floats = strength_cps * responses[0]
    return excess
