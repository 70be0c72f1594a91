"""Fits the separate sources that share one onset, so that each is tested without the others.

Sources share an onset when they arrive together, or during one gap in the readings. One source
explains one of their peaks, whereas faults, a ship or a rough rain field explain a part of each.
The fit is a matching pursuit with backfitting: each source is located in the steps less the others.
"""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Point
from gammamesh.engine.detection.contrast import Contrast, Marginal
from gammamesh.engine.detection.hypotheses import integrate_strength, sum_logs
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.pacing import offer_pause
from gammamesh.engine.parameters import PARAMETERS

MAX_SOURCE_COUNT = 12
MIN_SIGMAS = 3.0
"""[tuned] The z of its highest detector, from which a further source is fitted."""

SEPARATION_SPACINGS = 1.8
"""[physics] Sources that are closer together have no quiet detector between them."""

MAX_STRENGTH_RATIO = 40.0
"""[physics] Of the typical strength. A stronger source's fringe is for the scene to fit."""

MISFIT_SIGMAS = 3.0
"""[spec] Of the mean squared z that the sources leave. More is the scatter of a wider change."""

STEP_SPACINGS, RADIUS_SPACINGS = 0.1, 1.2
"""[physics] The grid of positions around a source's highest detector."""

_AXIS = np.arange(-RADIUS_SPACINGS, RADIUS_SPACINGS + STEP_SPACINGS / 2, STEP_SPACINGS)
_SQUARE = build_grid(_AXIS, _AXIS)
_OFFSETS = _SQUARE[np.hypot(*_SQUARE.T) <= RADIUS_SPACINGS]


class FittedSource(NamedTuple):
    """`excess` [slots] at `point`, near `slot`. `prior_nats` are the odds against that source."""

    slot: int
    point: Point
    strength_cps: float
    excess: Floats
    prior_nats: float


class SimultaneousSources:
    def __init__(self, geometry: Geometry, typical_cps: float) -> None:
        self._geometry = geometry
        self._typical_cps = typical_cps
        self._log_cell_share = math.log(
            (STEP_SPACINGS * geometry.spacing_m) ** 2 / geometry.area_m2
        )

    def find_others(self, contrast: Contrast, slot: int) -> list[FittedSource]:
        """Return the sources in `contrast` beside that at `slot`, if they explain its steps.

        A hotspot's fringe also fits several sources, above all if the hotspot itself is unread.
        """
        if 2 * np.count_nonzero(contrast.weights) <= self._geometry.active.sum():
            return []
        sources, max_cps = self._fit_sources(contrast), MAX_STRENGTH_RATIO * self._typical_cps
        if len(sources) < 2 or any(source.strength_cps > max_cps for source in sources):
            return []
        squares = (
            _compute_sigmas(_marginalize_without(contrast, sources))[contrast.weights > 0] ** 2
        )
        if squares.mean() > 1 + MISFIT_SIGMAS * math.sqrt(2 / len(squares)):
            return []
        own = max(sources, key=lambda source: source.excess[slot])
        return [source for source in sources if source is not own]

    def _fit_sources(self, contrast: Contrast) -> list[FittedSource]:
        """Add sources at the highest residuals, while each raises the posterior odds."""
        sources: list[FittedSource] = []
        marginal = contrast.marginalize_likeliest()
        nats = marginal.log_weight
        while len(sources) < MAX_SOURCE_COUNT:
            sigmas = _compute_sigmas(marginal)
            for source in sources:
                sigmas[
                    self._geometry.compute_distances_m(source.point) < self._geometry.spacing_m
                ] = 0
            if sigmas.max() < MIN_SIGMAS:
                break
            extended = [*sources, self._locate_source(marginal, int(sigmas.argmax()), sources)]
            for _ in extended[1:] and range(len(extended)):
                source, *others = extended
                rest = subtract_sources(contrast, extended).add_steps(source.excess)
                rest_marginal = rest.marginalize_likeliest(source.excess)
                extended = [*others, self._locate_source(rest_marginal, source.slot, others)]
            marginal = _marginalize_without(contrast, extended)
            extended_nats = marginal.log_weight - sum(source.prior_nats for source in extended)
            if extended_nats < nats:
                break
            sources, nats = extended, extended_nats
        return sources

    def _locate_source(
        self, marginal: Marginal, slot: int, others: list[FittedSource]
    ) -> FittedSource:
        """Return the likeliest source near `slot` that is separate from `others`."""
        offer_pause()
        geometry = self._geometry
        points = geometry.positions[slot, :2] + geometry.spacing_m * _OFFSETS
        templates = geometry.compute_responses(points)
        projections = marginal.project_templates(templates)
        nats = integrate_strength(projections, self._typical_cps) + self._log_cell_share
        for other in others:
            distances = np.hypot(*(points - other.point).T) / geometry.spacing_m
            nats -= 1e9 * (distances < SEPARATION_SPACINGS)
        cell = int(nats.argmax())
        score, information = projections[:, cell]
        strength_cps = max(score / information, 0.0)
        prior_nats = PARAMETERS.further_source_nats + strength_cps * score / 2 - sum_logs(nats)
        x_m, y_m = points[cell].tolist()
        return FittedSource(
            slot, (x_m, y_m), strength_cps, strength_cps * templates[cell], prior_nats
        )


def subtract_sources(contrast: Contrast, sources: list[FittedSource]) -> Contrast:
    """Return `contrast` less `sources`, with their scatter about the inverse-square law."""
    excess = np.sum([source.excess for source in sources], axis=0)
    return contrast.add_steps(-excess, (PARAMETERS.source_scatter_sd * excess) ** 2)


def compute_source_odds(contrast: Contrast, sources: list[FittedSource]) -> float:
    """Return the posterior odds in nats of `sources` in `contrast`, against no change."""
    nats = _marginalize_without(contrast, sources).log_weight
    nats -= contrast.marginalize_likeliest().log_weight
    return nats - sum(source.prior_nats for source in sources)


def _marginalize_without(contrast: Contrast, sources: list[FittedSource]) -> Marginal:
    return subtract_sources(contrast, sources).marginalize_likeliest()


def _compute_sigmas(marginal: Marginal) -> Floats:
    """Return each slot's z, given the others."""
    informations = marginal.weights - (marginal.leakage**2).sum(axis=1)
    sigmas: Floats = marginal.scores / np.sqrt(np.maximum(informations, 1e-30))
    return sigmas
