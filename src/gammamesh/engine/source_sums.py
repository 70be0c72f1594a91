"""Fits the steps of a whole region as a sum of point sources: the rival of one source's `Fringe`.

A detector's step is d = sum(sources) * exp(e) + g + noise, with the e and g of `fringe`. So
asinh(d / c) is normal with a fixed covariance, and the fit is nonlinear least squares. Sources are
added at the highest residuals, and all are fitted again together after each. A second search
starts with a source at every peak.
"""

import functools
import math
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from scipy import linalg, optimize

from gammamesh.engine.arrays import Floats, Indexes, Point
from gammamesh.engine.counters.diagnosis import OVERLOAD_CPS
from gammamesh.engine.fit import ATTENUATIONS_PER_M, SCATTERS, Estimate, Measurement
from gammamesh.engine.fringe import OFFSET_SD, SCATTER_SDS, build_offset_kernel
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.pacing import offer_pause
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.simultaneous import (
    MAX_SOURCE_COUNT,
    MAX_STRENGTH_RATIO,
    MIN_SIGMAS,
    MISFIT_SIGMAS,
    SEPARATION_SPACINGS,
)

SOURCE_COST_NATS = 8.0
"""[physics] The Occam factor of one position in a region, and of one strength."""
CERTAIN_NATS = SOURCE_COST_NATS + PARAMETERS.support_nats
"""[spec] What a source must add to the likelihood of the others to get a track."""
CORROBORATION_NATS = 3.0
"""[tuned] What it must add without its highest mast, which may be faulty."""
OPEN_SCATTER_SDS, SCATTER_MARGIN = (SCATTERS[0], float(SCATTER_SDS[0])), 1.25
"""[tuned] Where the residuals show such an sd(e), each source is tested against this multiple."""
MIN_MEDIAN_SHARE = 0.5
"""[physics] Of the median step. If sources among the detectors add less, another causes it."""
INSIDE_SPACINGS, SPARSE_SPACINGS = 0.9, 1.5
"""[physics] A source this close to a detector lies among them: anywhere, and within the bounds."""
FLOOR_QUANTILE = 0.25
"""[tuned] The steps below it are the common level of the sources, from which a peak rises."""
MAX_EVALUATION_COUNT = 12
"""[tuned] Of one least-squares fit, which starts from the previous one."""

_START_OFFSETS = 0.3 * np.array([[1, 1], [1, -1], [-1, 1], [-1, -1]])
_DIFFERENCE_M, _MAX_LOG_STRENGTH = 0.01, 20.0


class SummedSource(NamedTuple):
    """A source that adds `excess` [slots]. Unless it `is_certain`, it may be others' scatter."""

    point: Point
    strength_cps: float
    excess: Floats
    is_certain: bool


class SourceSum(NamedTuple):
    """`log_likelihood` includes the cost of the `sources`, and compares with a `Fringe`'s."""

    sources: list[SummedSource]
    log_likelihood: float
    strongest: Estimate


class _Likelihood:
    """The density of `steps`, given `rows` [sources, 3] of x_m, y_m and log(strength_cps)."""

    def __init__(self, geometry: Geometry, steps: Measurement, scatter_sd: float) -> None:
        self._geometry = geometry
        self.slots = slots = np.flatnonzero(steps.reading_count)
        self._scales_cps = np.sqrt(steps.variance[slots]) / scatter_sd
        self._values = np.arcsinh(steps.excess[slots] / self._scales_cps)
        norms_cps = np.hypot(self._scales_cps, steps.excess[slots])
        covariance = build_offset_kernel(geometry, steps.background, slots)[slots]
        covariance /= np.outer(norms_cps, norms_cps)
        factor = linalg.cholesky(covariance + scatter_sd**2 * np.eye(len(slots)), lower=True)
        self._whitening = linalg.solve_triangular(factor, np.eye(len(slots)), lower=True)
        self._log_scale = float(np.log(factor.diagonal() * norms_cps).sum())

    def compute_nats(self, rows: Floats, attenuation_per_m: float) -> float:
        residuals = self.compute_residuals(rows, attenuation_per_m)
        return -float(residuals @ residuals) / 2 - self._log_scale

    def compute_residuals(self, rows: Floats, attenuation_per_m: float) -> Floats:
        model_cps = self._predict_parts(rows, attenuation_per_m).sum(axis=0)
        errors = np.arcsinh(model_cps / self._scales_cps) - self._values
        residuals: Floats = self._whitening @ errors
        return residuals

    def fit_rows(self, rows: Floats, attenuation_per_m: float) -> Floats:
        offer_pause()
        result = optimize.least_squares(
            self.compute_residuals,
            rows.ravel(),
            self._compute_jacobian,
            method="lm",
            ftol=1e-3,
            x_scale=np.tile([self._geometry.spacing_m, self._geometry.spacing_m, 1], len(rows)),
            max_nfev=MAX_EVALUATION_COUNT,
            args=(attenuation_per_m,),
        )
        fitted: Floats = result.x.reshape(-1, 3)
        return fitted

    def propose_row(self, rows: Floats, attenuation_per_m: float) -> Floats:
        """Return the further source that gains most, to first order in all parameters."""
        offer_pause()
        geometry = self._geometry
        points = geometry.positions[self.slots, None, :2] + geometry.spacing_m * _START_OFFSETS
        points = points.reshape(-1, 2)
        responses = geometry.compute_responses(points, self.slots, attenuation_per_m)
        templates = responses / (self._scales_cps * np.cosh(self._values)) @ self._whitening.T
        basis = np.linalg.qr(self._compute_jacobian(rows, attenuation_per_m))[0]
        templates -= templates @ basis @ basis.T
        scores = np.maximum(-templates @ self.compute_residuals(rows, attenuation_per_m), 1e-9)
        strengths_cps = scores / ((templates**2).sum(axis=1) + 1e-9)
        best = int((scores * strengths_cps).argmax())
        return np.append(points[best], math.log(strengths_cps[best]))

    def _predict_parts(self, rows: Floats, attenuation_per_m: float) -> Floats:
        return _predict_excesses(self._geometry, rows, attenuation_per_m)[:, self.slots]

    def _compute_jacobian(self, rows: Floats, attenuation_per_m: float) -> Floats:
        parts, *shifted = (
            self._predict_parts(rows.reshape(-1, 3) + shift, attenuation_per_m)
            for shift in _DIFFERENCE_M * np.eye(3, k=-1)
        )
        slopes = np.stack([*((item - parts) / _DIFFERENCE_M for item in shifted), parts], axis=1)
        slopes /= np.hypot(self._scales_cps, parts.sum(axis=0))
        jacobian: Floats = self._whitening @ slopes.reshape(-1, len(self.slots)).T
        return jacobian


def fit_source_sum(geometry: Geometry, steps: Measurement, typical_cps: float) -> SourceSum | None:
    """Return two or more sources among the detectors that explain `steps`, if there are any."""
    likelihood = _Likelihood(geometry, steps, PARAMETERS.source_scatter_sd)
    likelihoods = likelihood, *(_Likelihood(geometry, steps, sd) for sd in OPEN_SCATTER_SDS)

    def compute_total_nats(result: tuple[Floats, float]) -> float:
        nats = max(item.compute_nats(*result) for item in likelihoods)
        return nats - SOURCE_COST_NATS * (len(result[0]) - 1)

    rows, attenuation_per_m = max(
        (
            _search_rows(likelihood, start, geometry.attenuation_per_m)
            for start in (np.zeros((0, 3)), _list_peak_rows(geometry, steps))
        ),
        key=compute_total_nats,
    )
    scatter_sd = PARAMETERS.source_scatter_sd
    for open_sd, (wide, narrow) in zip(OPEN_SCATTER_SDS, pairwise(likelihoods), strict=True):
        # A missing source widens the residuals, so they are compared after the search.
        trial = _Likelihood(geometry, steps, SCATTER_MARGIN * open_sd)
        result = _search_rows(trial, rows, attenuation_per_m)
        cost_nats = SOURCE_COST_NATS * max(len(result[0]) - len(rows) - 1, 0)
        if narrow.compute_nats(*result) - cost_nats <= wide.compute_nats(*result):
            break
        scatter_sd, likelihood, (rows, attenuation_per_m) = SCATTER_MARGIN * open_sd, trial, result
    slots, excesses = likelihood.slots, _predict_excesses(geometry, rows, attenuation_per_m)
    # A hotspot's core must not let the beams of its fringe pass for further sources.
    is_moderate = rows[:, 2].max(initial=0) < math.log(MAX_STRENGTH_RATIO * typical_cps)
    lifted = _list_read_slots(steps) if is_moderate else slots
    is_inside = np.array([is_among(geometry, (x_m, y_m), lifted) for x_m, y_m, _ in rows], bool)
    misfit = np.mean(likelihoods[0].compute_residuals(rows, attenuation_per_m) ** 2)
    inside_cps = np.median(excesses[is_inside].sum(axis=0)[slots])
    if (
        is_inside.sum() < 2
        or misfit > 1 + MISFIT_SIGMAS * math.sqrt(2 / len(slots))
        or inside_cps
        < MIN_MEDIAN_SHARE * np.median((steps.excess - OFFSET_SD * steps.background)[slots])
    ):
        return None
    sources = []
    for index, (x_m, y_m, log_strength) in enumerate(rows.tolist()):
        slot = lifted[excesses[index, lifted].argmax()]
        separation_m = np.sort(np.hypot(*(rows[:, :2] - (x_m, y_m)).T))[1]
        others = slots[geometry.groups[slots] != geometry.groups[slot]]
        is_certain = (
            is_inside[index]
            and separation_m >= PARAMETERS.separation_spacings * geometry.spacing_m
            and 2 * excesses[index, slot] > excesses[:, slot].sum()
            and _measure_gain(likelihood, rows, index, attenuation_per_m) >= CERTAIN_NATS
        )
        if is_certain:
            rest = _Likelihood(geometry, steps.restrict(others), scatter_sd)
            is_certain = _measure_gain(rest, rows, index, attenuation_per_m) >= CORROBORATION_NATS
        strength_cps = math.exp(min(log_strength, _MAX_LOG_STRENGTH))
        sources.append(SummedSource((x_m, y_m), strength_cps, excesses[index], bool(is_certain)))
    point, strength_cps, *_ = max(sources, key=lambda source: source.excess.max())
    strongest = Estimate(point, 0.0, strength_cps, 0.0, 0.0, attenuation_per_m)
    return SourceSum(sources, compute_total_nats((rows, attenuation_per_m)), strongest)


def is_among(geometry: Geometry, point: Point, slots: Indexes) -> bool:
    """Return whether `point` lies among the detectors of `slots`."""
    reach = SPARSE_SPACINGS if geometry.get_distance_outside_m(point) < 0 else INSIDE_SPACINGS
    return bool(geometry.compute_distances_m(point)[slots].min() < reach * geometry.spacing_m)


def _list_read_slots(steps: Measurement) -> Indexes:
    """Return the slots that `steps` uses, and those that are too high to be used."""
    is_overloaded = steps.excess + steps.background >= OVERLOAD_CPS
    return np.flatnonzero((steps.reading_count > 0) | is_overloaded)


def _list_peak_rows(geometry: Geometry, steps: Measurement) -> Floats:
    """Return a source beside each of the highest local maxima of `steps`.

    From no source, the search can take the common level of many for one distant source.
    """
    slots = _list_read_slots(steps)
    points = geometry.positions[slots, :2]
    squares_m2 = geometry.compute_squared_distances_m2(points.copy())[:, slots]
    is_near = squares_m2 < (SEPARATION_SPACINGS * geometry.spacing_m) ** 2
    rises_cps = steps.excess[slots] - np.quantile(steps.excess[slots], FLOOR_QUANTILE)
    is_peak = rises_cps >= (is_near * rises_cps).max(axis=1)
    is_peak &= rises_cps > MIN_SIGMAS * np.sqrt(steps.variance[slots])
    peaks = np.argsort(-rises_cps * is_peak)[: min(is_peak.sum(), MAX_SOURCE_COUNT)]
    weights = is_near[peaks] * rises_cps.clip(0) ** 2
    centers = weights @ points / weights.sum(axis=1, keepdims=True)
    responses = geometry.compute_responses(centers, slots) * is_near[peaks]
    strengths_cps = (is_near[peaks] @ rises_cps.clip(0)) / responses.sum(axis=1)
    return np.column_stack([centers, np.log(strengths_cps)])


def _search_rows(
    likelihood: _Likelihood, rows: Floats, attenuation_per_m: float
) -> tuple[Floats, float]:
    """Add sources to `rows`, and then remove them, while that gains more than they cost."""
    if len(rows):
        rows = likelihood.fit_rows(rows, attenuation_per_m)
        attenuation_per_m = max(
            ATTENUATIONS_PER_M, key=functools.partial(likelihood.compute_nats, rows)
        )
        rows = likelihood.fit_rows(rows, attenuation_per_m)
    nats = likelihood.compute_nats(rows, attenuation_per_m)
    while len(rows) < MAX_SOURCE_COUNT:
        extended = np.vstack([rows, likelihood.propose_row(rows, attenuation_per_m)])
        extended = likelihood.fit_rows(extended, attenuation_per_m)
        if likelihood.compute_nats(extended, attenuation_per_m) < nats + SOURCE_COST_NATS:
            break
        attenuation_per_m = max(
            ATTENUATIONS_PER_M, key=functools.partial(likelihood.compute_nats, extended)
        )
        rows = likelihood.fit_rows(extended, attenuation_per_m)
        nats = likelihood.compute_nats(rows, attenuation_per_m)
    for index in reversed(range(len(rows))):
        if _measure_gain(likelihood, rows, index, attenuation_per_m) < SOURCE_COST_NATS:
            rows = likelihood.fit_rows(np.delete(rows, index, axis=0), attenuation_per_m)
    return rows, attenuation_per_m


def _measure_gain(
    likelihood: _Likelihood, rows: Floats, index: int, attenuation_per_m: float
) -> float:
    """Return the nats that the source `index` adds to the best fit of the others, if any."""
    if len(rows) == 1:
        return math.inf
    others = likelihood.fit_rows(np.delete(rows, index, axis=0), attenuation_per_m)
    nats = likelihood.compute_nats(rows, attenuation_per_m)
    return nats - likelihood.compute_nats(others, attenuation_per_m)


def _predict_excesses(geometry: Geometry, rows: Floats, attenuation_per_m: float) -> Floats:
    """Return the excess [sources, slots] of each of `rows`."""
    rows = rows.reshape(-1, 3)
    responses = geometry.compute_responses(rows[:, :2].copy(), None, attenuation_per_m)
    excesses: Floats = np.exp(rows[:, 2:].clip(max=_MAX_LOG_STRENGTH)) * responses
    return excesses
