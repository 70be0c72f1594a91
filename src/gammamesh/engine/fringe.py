"""Fits the fringe of a strong source: the smooth level of its steps, and their scatter about it.

A detector's step is d = model * exp(f + e) + g + noise. The Gaussian process f holds what the
inverse-square `model` lacks: attenuation, buildup and beams. The independent normal e is each
path's shielding, and the Gaussian process g is rain or another distant source. With
c = sd(noise) / sd(e), asinh(d / c) is close to normal at any level (Johnson, Biometrika 36, 1949),
so f and g are a Gaussian process regression, linearized about their last estimates.
"""

import math
from typing import NamedTuple

import numpy as np
from scipy import linalg

from gammamesh.engine.arrays import Flags, Floats, Indexes, Point
from gammamesh.engine.counters.overload import MIN_FOLD_BACK_CPS, MISREAD_RATIO
from gammamesh.engine.fit import Estimate, Measurement, predict_excess
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.pacing import offer_pause
from gammamesh.engine.parameters import PARAMETERS

MIN_SLOT_COUNT = 40
"""[tuned] Fewer detectors do not determine a level and a scatter."""

SCATTER_SDS = np.geomspace(0.08, 0.8, 41)
"""[physics] The standard deviations of e that are considered: from open ground to buildings."""
SCATTER_SLACK_NATS = 0.5
"""[spec] The scatter is the highest within this of the likeliest: one standard error above it."""

OUTLIER_SIGMAS = 3.5
"""[tuned] A step this far from the level is left out of the fit."""
LIFTED_SPACINGS = 1.6
"""[physics] So are those this close to a high one, which a second source would lift too."""
OUTLIER_VARIANCE = 1e4
"""Added to the variance of asinh(d / c) to leave a step out."""

SCALE_SD, TREND_SD, TREND_SPACINGS = 0.7, 0.5, 10.0
"""[physics] Of f: its constant part, its trend, and the trend's correlation length."""
PATCH_SPACINGS, RAY_RADIANS, BEAM_RADIANS, LOBE_RADIANS = 2.5, 0.06, 0.25, 0.6
"""[physics] The correlation lengths of f: in a district, a street, a beam and an uneven shield."""
STRUCTURE_SDS = np.array(
    [[0.03, 0.03, 0.08, 0], [0.3, 0.03, 0.08, 0], [0.05, 0.3, 0.5, 0], [0.3, 0.7, 1.0, 0]]
)
"""[tuned] Each row is a prior of f: its standard deviation at each of those four lengths."""
LOBED_SDS = np.vstack([[0.03, 0.03, 0.08, 0.6], STRUCTURE_SDS])
"""[tuned] With broad lobes. Those would hide a second source, so they only rival a whole sum."""
OFFSET_SD, OFFSET_SPACINGS = PARAMETERS.dry_field, 4.0
"""[tuned] Of g, relative to the background, and its correlation length."""
DISTANT_SPACINGS = 12.0
"""[physics] The assumed distance of an unknown source, which is two regions away."""

ITERATION_COUNT = 4
MAX_LOG_RATIO = 5.0
"""Bounds f, so that an iteration on pure noise stays finite."""


class Fringe(NamedTuple):
    """`levels_cps` and `offsets_cps` (g) are [all slots]. The other arrays are [`slots`].

    `residuals` are asinh(`steps_cps` / `scales_cps`) less their prior mean, with `covariance`.
    `sigmas` is each step's z given all other steps, and `is_outlier` those left out of the fit.
    """

    levels_cps: Floats
    offsets_cps: Floats
    scatter_sd: float
    slots: Indexes
    steps_cps: Floats
    scales_cps: Floats
    residuals: Floats
    covariance: Floats
    sigmas: Floats
    is_outlier: Flags

    def compute_log_likelihood(self) -> float:
        """Return the log density of all steps, without the constant that each normal has."""
        cost = _compute_cost(self.covariance, self.residuals, np.zeros_like(self.is_outlier))
        return -cost - float(np.log(np.hypot(self.scales_cps, self.steps_cps)).sum())

    def compute_log_ratios(self, indexes: Indexes, templates: Floats) -> Floats:
        """Return the log likelihood ratio of each of `templates` [..., indexes] of `slots`."""
        is_outlier = self.is_outlier.copy()
        is_outlier[indexes] = False
        rows = _invert_covariance(self.covariance, is_outlier)[indexes]
        # Single precision suffices for differences of nats, and its logarithm is vectorized.
        scales_cps, linear, quadratic = (
            values.astype(np.float32)
            for values in (self.scales_cps[indexes], rows @ self.residuals, rows[:, indexes] / 2)
        )
        ratios = self.steps_cps[indexes].astype(np.float32) / scales_cps
        reduced = ratios - templates.astype(np.float32).reshape(-1, len(indexes)) / scales_cps
        norms = np.sqrt(1 + reduced**2)
        shifts = np.arcsinh(ratios) - np.copysign(np.log(np.abs(reduced) + norms), reduced)
        log_jacobians = np.log(np.sqrt(1 + ratios**2) / norms)
        terms = shifts * (linear - shifts @ quadratic) + log_jacobians
        log_ratios: Floats = terms.sum(axis=1).astype(np.float64).reshape(templates.shape[:-1])
        return log_ratios


def fit_fringe(
    geometry: Geometry,
    steps: Measurement,
    source: Estimate,
    priors: Floats = STRUCTURE_SDS,
    outlier_sigmas: float = OUTLIER_SIGMAS,
) -> Fringe | None:
    """Fit the fringe of `source` to the slots of `steps` that have readings, if enough do."""
    offer_pause()
    slots = np.flatnonzero(steps.reading_count)
    if len(slots) < MIN_SLOT_COUNT:
        return None
    steps_cps, variances = steps.excess[slots], steps.variance[slots]
    squares = geometry.compute_squared_distances_m2(geometry.positions)[:, slots]
    squares /= geometry.spacing_m**2
    kernels = _build_kernels(geometry, source.point, slots, squares, priors)
    model_cps = predict_excess(geometry, source)
    is_near = squares[slots] < LIFTED_SPACINGS**2
    offset_kernel = build_offset_kernel(geometry, steps.background, slots)
    read_kernels, read_offset_kernel = kernels[:, slots], offset_kernel[slots]
    logs, offsets_cps = np.zeros((2, geometry.slot_count))
    scatter_sd = PARAMETERS.source_scatter_sd
    is_outlier = np.zeros(len(slots), bool)
    for iteration in range(ITERATION_COUNT):
        own_cps, scales_cps = (model_cps * np.exp(logs))[slots], np.sqrt(variances) / scatter_sd
        levels_cps = own_cps + offsets_cps[slots]
        norms_cps = np.hypot(scales_cps, levels_cps)
        slopes = own_cps / norms_cps
        residuals = np.arcsinh(steps_cps / scales_cps) - np.arcsinh(levels_cps / scales_cps)
        residuals += slopes * logs[slots] + offsets_cps[slots] / norms_cps
        noises = (variances + (SCATTER_SDS[:, None] * levels_cps) ** 2) / norms_cps**2
        common = read_offset_kernel / np.outer(norms_cps, norms_cps)
        common[np.diag_indices_from(common)] += scatter_sd**2
        covariances = read_kernels * np.outer(slopes, slopes)
        covariances += common
        # The roughest prior comes first, so that a beam is not taken for a set of outliers.
        best = _choose_covariance(covariances, residuals, is_outlier) if iteration else -1
        precision = _invert_covariance(covariances[best], is_outlier)
        weights = precision @ residuals
        logs = (kernels[best] @ (slopes * weights)).clip(-MAX_LOG_RATIO, MAX_LOG_RATIO)
        offsets_cps = offset_kernel @ (weights / norms_cps)
        # Leave-one-out errors (Rasmussen and Williams, Gaussian Processes, section 5.4.2).
        errors = weights / precision.diagonal()
        error_variances = 1 / precision.diagonal() - OUTLIER_VARIANCE * is_outlier
        sigmas = errors / np.sqrt(error_variances)
        is_peak = sigmas > outlier_sigmas
        is_lifted = is_near[is_peak].any(axis=0)
        is_outlier = is_lifted | (sigmas < -outlier_sigmas)
        if iteration < ITERATION_COUNT - 1:
            scatter_sd = _choose_scatter(
                errors[~is_lifted], (error_variances - scatter_sd**2 + noises)[:, ~is_lifted]
            )
    return Fringe(
        model_cps * np.exp(logs),
        offsets_cps,
        scatter_sd,
        slots,
        steps_cps,
        scales_cps,
        residuals,
        covariances[best],
        sigmas,
        is_outlier,
    )


def score_single_source(geometry: Geometry, steps: Measurement, source: Estimate) -> float:
    """Return the log likelihood of `steps` if `source`, with any shielding, causes them all.

    Where it adds MIN_FOLD_BACK_CPS, counters may fold back, so any lower step is equally likely.
    """
    offer_pause()
    model_cps, is_read = predict_excess(geometry, source), steps.reading_count > 0
    is_folded = is_read & (model_cps > np.maximum(MIN_FOLD_BACK_CPS, MISREAD_RATIO * steps.excess))
    ranges_cps = model_cps.clip(max=max(steps.excess.max(), MIN_FOLD_BACK_CPS))
    nats = [-math.inf]
    for is_omitted in np.unique([is_folded, np.zeros_like(is_folded)], axis=0):
        linear = steps.restrict(np.flatnonzero(~is_omitted))
        if fringe := fit_fringe(geometry, linear, source, LOBED_SDS, math.inf):
            nats.append(fringe.compute_log_likelihood() - np.log(ranges_cps[is_omitted]).sum())
    return float(max(nats))


def estimate_distant_source(geometry: Geometry, steps: Measurement) -> Estimate:
    """Return a source up the gradient of `steps`, at their level."""
    is_read = steps.reading_count > 0
    points = geometry.positions[is_read, :2]
    center, rises_cps = points.mean(axis=0), (steps.excess / geometry.efficiency)[is_read]
    ranks = rises_cps.argsort().argsort()  # a second source must not turn the gradient
    gradient = np.linalg.lstsq(points - center, ranks - ranks.mean(), rcond=None)[0]
    bearing = np.arctan2(gradient[1], gradient[0])
    direction = np.array([np.cos(bearing), np.sin(bearing)])
    edge_m = ((points - center) @ direction).max()
    distance_m = max(DISTANT_SPACINGS * geometry.spacing_m, 2 * edge_m)
    point = center + direction * distance_m
    responses = geometry.compute_responses(point[None])[0]
    strength_cps = float(np.median(np.abs(steps.excess / responses)[is_read]))
    x_m, y_m = point.tolist()
    radius_m = float(distance_m - edge_m)
    return Estimate((x_m, y_m), radius_m, strength_cps, SCALE_SD, 0.0, geometry.attenuation_per_m)


def build_offset_kernel(geometry: Geometry, backgrounds_cps: Floats, slots: Indexes) -> Floats:
    """Return the covariance of g [all slots, `slots`]."""
    squares_m2 = geometry.compute_squared_distances_m2(geometry.positions)[:, slots]
    kernel: Floats = 1 + np.exp(squares_m2 / (-2 * (OFFSET_SPACINGS * geometry.spacing_m) ** 2))
    return kernel * OFFSET_SD**2 * np.outer(backgrounds_cps, backgrounds_cps[slots])


def _build_kernels(
    geometry: Geometry, origin: Point, slots: Indexes, squares: Floats, priors: Floats
) -> Floats:
    """Return the covariances of f [priors, all slots, `slots`], at `squares` in spacings."""
    x_m, y_m = (geometry.positions[:, :2] - origin).T
    bearings = np.arctan2(y_m, x_m)
    angles = 2 - 2 * np.cos(bearings[:, None] - bearings[slots])
    scaled = [squares / PATCH_SPACINGS**2]
    scaled += [angles / radians**2 for radians in (RAY_RADIANS, BEAM_RADIANS, LOBE_RADIANS)]
    kernels: Floats = np.tensordot(priors**2, np.exp(np.array(scaled) / -2), 1)
    kernels += SCALE_SD**2 + TREND_SD**2 * np.exp(squares / (-2 * TREND_SPACINGS**2))
    return kernels


def _choose_covariance(covariances: Floats, residuals: Floats, is_outlier: Flags) -> int:
    """Return the index of the covariance with the highest marginal likelihood."""
    return int(np.argmin([_compute_cost(item, residuals, is_outlier) for item in covariances]))


def _compute_cost(covariance: Floats, residuals: Floats, is_outlier: Flags) -> float:
    """Return the negative log marginal likelihood of `residuals`."""
    factor = _factorize_covariance(covariance, is_outlier)
    whitened = linalg.solve_triangular(factor, residuals, lower=True, check_finite=False)
    return float(whitened @ whitened / 2 + np.log(factor.diagonal()).sum())


def _choose_scatter(errors: Floats, variances: Floats) -> float:
    """Return the one of SCATTER_SDS whose row of `variances` explains `errors`."""
    nats = (np.minimum(errors**2 / variances, OUTLIER_SIGMAS**2) + np.log(variances)).sum(axis=1)
    return float(SCATTER_SDS[nats / 2 <= nats.min() / 2 + SCATTER_SLACK_NATS].max())


def _invert_covariance(covariance: Floats, is_outlier: Flags) -> Floats:
    lower = linalg.lapack.dpotri(_factorize_covariance(covariance, is_outlier), lower=True)[0]
    precision: Floats = lower + lower.T - np.diag(lower.diagonal())
    return precision


def _factorize_covariance(covariance: Floats, is_outlier: Flags) -> Floats:
    """Return the lower Cholesky factor, with OUTLIER_VARIANCE added for each outlier."""
    matrix = covariance.copy()
    matrix[np.diag_indices_from(matrix)] += OUTLIER_VARIANCE * is_outlier
    factor: Floats = linalg.cholesky(matrix.T, lower=True, overwrite_a=True, check_finite=False)
    return factor
