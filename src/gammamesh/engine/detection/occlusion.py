"""Locates a source that walls hide from some of its detectors.

Each detector is either in the line of sight, or gets an unknown share of the inverse-square law.
A cable's fault, a shield's lobes and several sources in the open also lift some detectors far above
the rest, so walls must beat all those rivals (journal/bug-street-source-misplaced.md).
"""

import functools
import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, Point, Singles
from gammamesh.engine.detection.hypotheses import (
    LOG_ROOT_TWO_PI,
    compute_log_density,
    integrate_cable,
    sum_logs,
)
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.pacing import offer_pause
from gammamesh.engine.parameters import PARAMETERS

TRANSMISSIONS, TRANSMISSION_SDS = (0.01, 0.03, 0.1, 0.3), (0.15, 0.7)
"""[physics] The median share that a source's walls pass, and the spread of its logarithm."""

VISIBLE_SHARE, VISIBLE_SD = 0.9, 0.17
"""[tuned] The probability of a line of sight beside a source, and the scatter along one. That
probability halves within a spacing, and then falls with the cube of the distance."""

PARTIAL_SHARE = 0.04
"""[tuned] Of the hidden detectors: those behind a corner, which get any larger share."""

OPEN_SDS, MAX_SOURCE_COUNT, ROUND_COUNT, CENTER_COUNT = (0.15, 0.3, 0.5), 6, 2, 8
"""[tuned] For sources in the open: their scatter, their number, the refits of each, and the number
of bright detectors around which they are sought."""

LOBE_SD, COMMON_NATS = 0.4, 2.0
"""[tuned] The spread of a shield's harmonics in log(cps), and the odds against a common rise."""

PAIR_COUNT, PAIR_NATS = 3, 3.0
"""[tuned] The positions that are tried for a further source, and the cost of its fit."""

SLOT_MARGIN_NATS = 0.2
"""[tuned] The lead that walls need for each lifted slot, at which every model has an error."""

MIN_SLOT_COUNT, MISFIT_SLOT_COUNT, MIN_SIGMAS = 12, 24, 3.0
"""[tuned] The slots that can show walls, those whose misfit is tested, and a significant z."""

MIN_GAIN, MIN_TRANSMISSION = 1.5, 0.003
"""[tuned] A slot gets a gain from this multiple of what the walls pass, which has this floor."""

LOG_STEP = 0.1
_LOG_RATES = np.arange(-7.0, 18.0, LOG_STEP)
_STRENGTH_STEPS = np.arange(-4, 5, 2)
"""The tested strengths, in LOG_STEP from the one that the brightest detector implies."""


class OccludedSource(NamedTuple):
    """The posterior `weights` of `points`, and the mean and variance of the log strength.

    At its likeliest position `mode`, the walls pass `passed_cps` of the strength, and each detector
    gets its entry in `gains` times that.
    """

    points: Floats
    weights: Floats
    log_strength: float
    log_variance: float
    mode: Point
    passed_cps: float
    gains: Floats


def _build_rings(ring_count: int, bearing_count: int, max_radius: float) -> tuple[Floats, Floats]:
    """Return offsets [points, 2] and the log of the area of each, in detector spacings."""
    edges = np.geomspace(0.04, max_radius, ring_count + 1)
    turns = (np.arange(bearing_count) + np.arange(ring_count)[:, None] / 2) / bearing_count
    offsets = np.sqrt(edges[1:] * edges[:-1])[:, None] * np.exp(2j * np.pi * turns)
    areas = np.pi * np.diff(edges**2) / bearing_count
    return offsets.reshape(-1, 1).view(np.float64), np.log(areas).repeat(bearing_count)


_FINE_RINGS, _COARSE_RINGS = _build_rings(26, 40, 2.0), _build_rings(14, 18, 1.5)


@functools.cache
def _build_kernel(median: float, sd: float, partial_share: float = 0.0) -> Floats:
    """Return P(rate | model) [rates, models] on _LOG_RATES, for a lognormal transmission."""
    log_ratios = _LOG_RATES[:, None] - _LOG_RATES
    kernel: Floats = np.exp(-0.5 * ((log_ratios - math.log(median)) / sd) ** 2 - LOG_ROOT_TWO_PI)
    kernel /= sd
    if partial_share:
        is_partial = (log_ratios > math.log(median)) & (log_ratios < 0)
        kernel += partial_share * (is_partial / -math.log(median) - kernel)
    kernel *= LOG_STEP
    kernel[0] += (1 - kernel.sum(axis=0)).clip(0) * (_LOG_RATES < 0)  # all lower rates
    return kernel


def _index_rates(log_rates: Floats) -> Indexes:
    """Return the flat index of each of `log_rates` [..., slots] in a table [slots, _LOG_RATES]."""
    columns = np.rint((log_rates - _LOG_RATES[0]) / LOG_STEP).clip(0, len(_LOG_RATES) - 1)
    indexes: Indexes = columns.astype(np.int64) + len(_LOG_RATES) * np.arange(columns.shape[-1])
    return indexes


class OcclusionTest:
    """Tests the mean `excess` with `variances` at `slots`, which are ordered by distance."""

    def __init__(
        self,
        geometry: Geometry,
        slots: Indexes,
        excess: Floats,
        variances: Floats,
        typical_cps: float,
    ) -> None:
        self._geometry, self._slots, self._typical_cps = geometry, slots, typical_cps
        self._excess, self._variances = excess, variances
        self._sigmas = excess / np.sqrt(variances)

    def find_source(self, model_cps: Floats, attenuation_per_m: float) -> OccludedSource | None:
        """Return a source behind walls, if one in the open with `model_cps` [slots] misfits."""
        if not self._is_misfit(model_cps):
            return None
        densities = self._tabulate_densities()
        nats, source = self._integrate_occluded(densities)
        geometry = self._geometry
        centers = geometry.positions[self._slots[np.argsort(-self._sigmas)[:CENTER_COUNT]], :2]
        points = (centers[:, None] + geometry.spacing_m * _COARSE_RINGS[0]).reshape(-1, 2)
        responses = geometry.compute_responses(points, self._slots, attenuation_per_m)
        margin = SLOT_MARGIN_NATS * np.count_nonzero(self._sigmas > MIN_SIGMAS)
        rivals = self._integrate_rivals(densities, points, responses)
        if any(other > nats - margin for other in rivals):
            return None
        # Walls can also absorb a source in the open, which the scene must then separate.
        is_joined = any(other > nats for other in self._integrate_pairs(points, responses))
        return None if is_joined else source

    def _tabulate_densities(self) -> Floats:
        """Return the likelihood [slots, _LOG_RATES] of each slot's true excess."""
        rates_cps = np.exp(_LOG_RATES)
        spreads = self._variances[:, None] + (LOG_STEP / 2 * rates_cps) ** 2
        densities: Floats = np.exp(-0.5 * (self._excess[:, None] - rates_cps) ** 2 / spreads)
        densities /= np.sqrt(spreads)
        return densities

    def _integrate_pairs(self, points: Floats, responses: Floats) -> Iterator[float]:
        """Yield the log evidence of a source behind walls, beside one in the open at `points`.

        Those are tried that explain the most without exceeding any slot's excess.
        """
        geometry, excess, sds = self._geometry, self._excess, np.sqrt(self._variances)
        ceilings_cps = (excess.clip(0) + MIN_SIGMAS * sds) * (1 + VISIBLE_SD)
        limits_cps = (ceilings_cps / (responses + 1e-300)).min(axis=1)
        weights = responses / (self._variances + (VISIBLE_SD * excess) ** 2)
        informations = np.vecdot(weights, responses) + 1e-300
        strengths_cps = np.minimum(weights @ excess / informations, limits_cps)
        gains = strengths_cps * (weights @ excess - strengths_cps * informations / 2)
        gains *= strengths_cps > self._typical_cps / 2
        for _ in range(PAIR_COUNT):
            if gains[best := int(gains.argmax())] <= PARAMETERS.further_source_nats:
                return
            gains[np.hypot(*(points - points[best]).T) < geometry.spacing_m / 2] = 0
            model_cps = strengths_cps[best] * responses[best]
            variances = self._variances + (VISIBLE_SD * model_cps) ** 2
            rest = OcclusionTest(
                geometry, self._slots, excess - model_cps, variances, self._typical_cps
            )
            if rest._sigmas.max() > MIN_SIGMAS:
                nats = rest._integrate_occluded(rest._tabulate_densities())[0]
                yield nats - PARAMETERS.further_source_nats - PAIR_NATS

    def _is_misfit(self, model_cps: Floats) -> bool:
        """One mast alone shows no walls: a source may be right below it."""
        variances = self._variances + (PARAMETERS.source_scatter_sd * model_cps) ** 2
        squares = ((self._excess - model_cps) ** 2 / variances)[:MISFIT_SLOT_COUNT]
        masts = set(self._geometry.groups[self._slots[self._sigmas > MIN_SIGMAS]])
        limit = len(squares) + MIN_SIGMAS * math.sqrt(2 * len(squares))
        return bool(len(squares) >= MIN_SLOT_COUNT and len(masts) > 1 and squares.sum() > limit)

    def _integrate_occluded(self, densities: Floats) -> tuple[float, OccludedSource]:
        """Return the log evidence of a source that its brightest detector sees, and that source."""
        geometry, slots, excess = self._geometry, self._slots, self._excess
        top = int((excess / geometry.efficiency[slots] * (self._sigmas > MIN_SIGMAS)).argmax())
        points = geometry.positions[slots[top], :2] + geometry.spacing_m * _FINE_RINGS[0]
        log_responses = np.log(geometry.compute_responses(points, slots) + 1e-300)
        log_strengths = math.log(excess[top]) - log_responses[:, top, None]
        log_strengths = log_strengths + LOG_STEP * _STRENGTH_STEPS
        indexes = _index_rates(log_strengths[:, :, None] + log_responses[:, None])
        squares = geometry.compute_squared_distances_m2(points)[:, slots] / geometry.spacing_m**2
        shares = (VISIBLE_SHARE / (1 + squares**1.5)).astype(np.float32)[:, None]

        def look_up_densities(kernel: Floats) -> Singles:
            offer_pause()
            values: Singles = (densities @ kernel + 1e-30).astype(np.float32).take(indexes)
            return values

        visible = shares * look_up_densities(_build_kernel(1.0, VISIBLE_SD))
        kernels = [
            _build_kernel(m, sd, PARTIAL_SHARE) for m in TRANSMISSIONS for sd in TRANSMISSION_SDS
        ]
        hidden = ((1 - shares) * look_up_densities(kernel) for kernel in kernels)
        nats = np.array([np.log(visible + item).sum(axis=2) for item in hidden], float)
        nats += compute_log_density(log_strengths - math.log(self._typical_cps))
        nats += _FINE_RINGS[1][:, None] + math.log(2 * LOG_STEP / len(nats))
        weights = np.exp(nats - nats.max()).sum(axis=0)
        return sum_logs(nats.ravel()), self._summarize(points, weights, log_strengths)

    def _summarize(self, points: Floats, weights: Floats, log_strengths: Floats) -> OccludedSource:
        """`weights` and `log_strengths` are [points, strengths]."""
        weights = weights / weights.sum()
        log_strength = float((weights * log_strengths).sum())
        log_variance = float((weights * (log_strengths - log_strength) ** 2).sum())
        index, column = np.unravel_index(weights.argmax(), weights.shape)
        strength_cps = math.exp(log_strengths[index, column])
        open_cps = self._geometry.compute_responses(points[index, None], self._slots)[0]
        open_cps = strength_cps * open_cps + 1e-30
        # A weighted median ignores the detectors in the line of sight.
        precisions = 1 / (self._variances / open_cps**2 + TRANSMISSIONS[-1] ** 2)
        median = np.quantile(
            self._excess / open_cps, 0.5, weights=precisions, method="inverted_cdf"
        )
        transmission = float(np.clip(median, MIN_TRANSMISSION, TRANSMISSIONS[-1]))
        hidden_cps = transmission * open_cps
        is_visible = self._excess > MIN_GAIN * hidden_cps + MIN_SIGMAS * np.sqrt(self._variances)
        return OccludedSource(
            points,
            weights.sum(axis=1),
            log_strength,
            log_variance,
            (points.item(int(index), 0), points.item(int(index), 1)),
            transmission * strength_cps,
            np.where(is_visible, self._excess / hidden_cps, 1.0),
        )

    def _integrate_rivals(
        self, densities: Floats, points: Floats, responses: Floats
    ) -> Iterator[float]:
        """Yield the log evidence of each explanation without walls.

        Their fits use least squares, whose errors bound an outlier's cost. So each fitted excess is
        scored with `densities`, as the source behind walls is.
        """
        geometry, precisions = self._geometry, 1 / self._variances
        scores, shape = self._excess * precisions, geometry.efficiency[self._slots]
        null_nats = (np.log(precisions) - self._sigmas**2).sum() / 2
        cable_nats = integrate_cable(scores, np.diag(precisions), shape)
        yield null_nats + cable_nats - PARAMETERS.further_fault_nats
        log_areas = np.resize(_COARSE_RINGS[1], len(points))
        tables = [densities @ _build_kernel(1.0, sd) + 1e-30 for sd in OPEN_SDS]
        fits = itertools.chain(
            [self._fit_lobes(points, responses, log_areas)],
            self._fit_sources(responses, log_areas, OPEN_SDS[1], np.zeros((0, len(shape)))),
            self._fit_sources(responses, log_areas, OPEN_SDS[0], shape[None]),
        )
        for model_cps, cost in fits:
            indexes = _index_rates(np.log(model_cps.clip(1e-9)))
            yield max(np.log(table.take(indexes)).sum() for table in tables) - cost

    def _fit_lobes(
        self, points: Floats, responses: Floats, log_areas: Floats
    ) -> tuple[Floats, float]:
        """Return the excess of the best source with two harmonics of the bearing, and its cost."""
        offer_pause()
        offsets_m = self._geometry.positions[self._slots, :2] - points[:, None]
        angles = np.arctan2(offsets_m[..., 1], offsets_m[..., 0]).astype(np.float32)
        harmonics = [f(order * angles) for order in (1, 2) for f in (np.cos, np.sin)]
        design = np.stack([np.ones(angles.shape), *harmonics], axis=1)
        rates_cps = np.maximum(self._excess, np.sqrt(self._variances))
        weights = 1 / (OPEN_SDS[1] ** 2 + self._variances / rates_cps**2)
        log_ratios = np.log(rates_cps / (responses + 1e-300))
        hessians = design * weights @ design.swapaxes(1, 2) + np.diag([0, *[LOBE_SD**-2] * 4])
        scores = design @ (weights * log_ratios)[..., None]
        terms = np.linalg.solve(hessians, scores)
        nats = ((scores * terms).sum(axis=(1, 2)) - log_ratios**2 @ weights) / 2
        log_priors = compute_log_density(terms[:, 0, 0] - math.log(self._typical_cps)) + log_areas
        log_priors += LOG_ROOT_TWO_PI - np.linalg.slogdet(hessians)[1] / 2 - 4 * math.log(LOBE_SD)
        best = int(nats.argmax())
        cost = (
            nats[best] - sum_logs(nats + log_priors) + (terms[best, 1:] ** 2).sum() / 2 / LOBE_SD**2
        )
        return responses[best] * np.exp(terms[best, :, 0] @ design[best]), cost

    def _fit_sources(
        self, responses: Floats, log_areas: Floats, scatter_sd: float, common: Floats
    ) -> Iterator[tuple[Floats, float]]:
        """Yield the excess and the cost of each number of sources, beside the rows of `common`."""
        weights = 1 / (self._variances + (scatter_sd * self._excess.clip(0)) ** 2)
        chosen: list[int] = []
        for count in range(1, MAX_SOURCE_COUNT + 1):
            offer_pause()
            chosen, costs = [*chosen, 0], np.zeros(count)
            for index in [count - 1, *list(range(count)) * ROUND_COUNT * (count > 1)]:
                others = np.vstack([responses[chosen[:index] + chosen[index + 1 :]], common])
                chosen[index], costs[index], model_cps = self._add_source(
                    others, responses, weights, log_areas
                )
            further_nats = PARAMETERS.further_source_nats * (count - 1)
            yield model_cps, costs.sum() + further_nats + COMMON_NATS * len(common)

    def _add_source(
        self, others: Floats, responses: Floats, weights: Floats, log_areas: Floats
    ) -> tuple[int, float, Floats]:
        """Fit the best row of `responses` beside the rows `others`, all with positive strengths.

        Return its index, the nats that its position and strength cost, and the excess of them all.
        """
        weighted, informations = others * weights, responses**2 @ weights + 1e-300
        inverse, cross = np.linalg.pinv(weighted @ others.T), weighted @ responses.T
        strengths_cps, shifts = inverse @ weighted @ self._excess, inverse @ cross
        residuals = self._excess - strengths_cps @ others
        remaining = (informations - (cross * shifts).sum(axis=0)).clip(1e-9 * informations)
        added_cps = (responses @ (weights * residuals) / remaining).clip(1e-9)
        is_positive = (strengths_cps[:, None] > shifts * added_cps).all(axis=0)
        nats = added_cps**2 * remaining / 2 * is_positive
        log_priors = compute_log_density(np.log(added_cps / self._typical_cps)) + log_areas
        log_priors += LOG_ROOT_TWO_PI - np.log(np.maximum(added_cps * np.sqrt(informations), 1))
        best = int(nats.argmax())
        own_cps = added_cps[best] * (responses[best] - shifts[:, best] @ others)
        return best, nats[best] - sum_logs(nats + log_priors), strengths_cps @ others + own_cps
