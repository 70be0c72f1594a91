"""Fits what overlaps a source in a long-term residual: further sources, or a stack's shadow.

One source misfits such a sum, and a rival with more parameters then explains it as well. Each
component is fitted jointly with the source, over all pairs of their templates.
"""

from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Flags, Floats, Point
from gammamesh.engine.detection.contrast import Marginal
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.pacing import offer_pause
from gammamesh.engine.parameters import PARAMETERS

MAX_SOURCE_COUNT = 3
MIN_SIGMAS = 3.0
"""A position at which one source has a lower z is not tried for a further source."""

SHADOW_NATS = 3.0
"""[tuned] Odds against a shadow over a peak."""

_AXIS = np.linspace(-3.6, 3.6, 37)
_SQUARE = build_grid(_AXIS, _AXIS)
_OFFSETS = _SQUARE[np.hypot(*_SQUARE.T) <= _AXIS[-1]]
"""In spacings: the centers of the components around the peak's detector."""

_SHADOW_RADII = np.geomspace(0.6, 2.0, 4)
SHADOW_REACH = 1.0
"""In spacings: the Gaussian radii of shadows, and their distance from a peak."""


class Mixture(NamedTuple):
    """Further sources at `points` add `sources_cps` [slots], and a shadow adds `shadow_cps` <= 0.

    `prior_nats` are the odds against all of them.
    """

    points: list[Point]
    sources_cps: Floats
    shadow_cps: Floats
    prior_nats: float


class _Component(NamedTuple):
    """`amplitude` times the template `row`, and the peak's source that was fitted with it."""

    row: int
    amplitude: float
    own_cps: Floats


class MixtureFit:
    """The fit around `slot`, whose own source is at one of `points`.

    `marginal` is that of `Contrast.marginalize_common`: a rough field would absorb sources.
    """

    def __init__(
        self,
        geometry: Geometry,
        marginal: Marginal,
        backgrounds_cps: Floats,
        slot: int,
        points: Floats,
    ) -> None:
        self._marginal, spacing_m = marginal, geometry.spacing_m
        self._separation_m = PARAMETERS.separation_spacings * spacing_m
        centers = geometry.positions[slot, :2] + spacing_m * _OFFSETS
        responses = geometry.compute_responses(centers)
        scores, informations = marginal.project_templates(responses)
        is_source = scores > MIN_SIGMAS * np.sqrt(informations)
        is_shadow = np.hypot(*_OFFSETS.T) < SHADOW_REACH
        squares = geometry.compute_squared_distances_m2(centers[is_shadow]) / spacing_m**2
        shadows = [-backgrounds_cps * np.exp(-0.5 * squares / size**2) for size in _SHADOW_RADII]
        self._centers = centers[is_source]
        self._templates = np.vstack([responses[is_source], *shadows])
        self._is_shadow = np.arange(len(self._templates)) >= len(self._centers)
        self._prior_nats = np.where(self._is_shadow, SHADOW_NATS, PARAMETERS.further_source_nats)
        self._own = geometry.compute_responses(points)
        self._cross = marginal.apply_information(self._own) @ self._templates.T
        self._is_separate = np.ones(self._cross.shape, bool)
        self._is_separate[:, ~self._is_shadow] = (
            _compute_distances_m(points, self._centers) >= self._separation_m
        )

    def fit_mixture(self, min_strength_cps: float) -> tuple[Mixture, Floats] | None:
        """Return the likeliest mixture and the own source's excess, unless that is likelier alone.

        No mixture has both sources and a shadow, because together they can fit a faulty group.
        """
        scores, informations = self._marginal.project_templates(self._own)
        nats = float((scores.clip(0) ** 2 / informations).max()) / 2
        sources: list[_Component] = []
        while len(sources) < MAX_SOURCE_COUNT:
            extended = self._add_source(sources, min_strength_cps)
            if not extended or (extended_nats := self._compute_nats(extended)) <= nats:
                break
            sources, nats = extended, extended_nats
        zeros = self._sum_components([])
        shadow = self._fit_component([], self._is_shadow, min_strength_cps)
        if shadow and self._compute_nats([shadow]) > nats:
            mixture = Mixture([], zeros, self._sum_components([shadow]), self._sum_priors([shadow]))
            return mixture, shadow.own_cps
        if not sources:
            return None
        points = [(self._centers.item(c.row, 0), self._centers.item(c.row, 1)) for c in sources]
        mixture = Mixture(points, self._sum_components(sources), zeros, self._sum_priors(sources))
        return mixture, sources[-1].own_cps

    def _add_source(self, sources: list[_Component], min_cps: float) -> list[_Component]:
        """Return `sources` and one more, each fitted again given the others, or [] if none fits."""
        if (added := self._fit_component(sources, ~self._is_shadow, min_cps)) is None:
            return []
        extended = [*sources, added]
        for _ in range(len(extended) if sources else 0):
            first, *others = extended
            extended = [*others, self._fit_component(others, ~self._is_shadow, min_cps) or first]
        return extended

    def _compute_nats(self, components: list[_Component]) -> float:
        total_cps = self._sum_components(components) + components[-1].own_cps
        return self._marginal.subtract_steps(total_cps).log_weight - self._sum_priors(components)

    def _fit_component(
        self, fixed: list[_Component], is_candidate: Flags, min_cps: float
    ) -> _Component | None:
        """Return the likeliest template beside `fixed`. No source is below `min_cps`."""
        offer_pause()
        is_candidate = is_candidate.copy()
        distances_m = _compute_distances_m(self._centers, self._centers[[c.row for c in fixed]])
        is_candidate[: len(self._centers)] &= (distances_m >= self._separation_m).all(axis=1)
        rows = np.flatnonzero(is_candidate)
        cross, is_shadow = self._cross[:, rows], self._is_shadow[rows]
        marginal = self._marginal.subtract_steps(self._sum_components(fixed))
        own_scores, own_informations = marginal.project_templates(self._own)[:, :, None]
        scores, informations = marginal.project_templates(self._templates[rows])
        depth, depth_sd = PARAMETERS.obstruction_depth
        precisions = is_shadow / depth_sd**2
        scores, informations = scores + depth * precisions, informations + precisions
        determinants = np.maximum(own_informations * informations - cross**2, 1e-30)
        strengths_cps = (own_scores * informations - cross * scores) / determinants
        amplitudes = (scores - cross * strengths_cps) / informations
        is_allowed = self._is_separate[:, rows] & (strengths_cps >= min_cps)
        is_allowed &= amplitudes >= np.where(is_shadow, 0, min_cps)
        if not is_allowed.any():
            return None
        nats = (strengths_cps * own_scores + amplitudes * scores) / 2
        nats -= self._prior_nats[rows] + depth**2 * precisions / 2
        own, column = divmod(int(np.where(is_allowed, nats, -np.inf).argmax()), len(rows))
        own_cps = strengths_cps[own, column] * self._own[own]
        return _Component(rows.item(column), amplitudes.item(own, column), own_cps)

    def _sum_components(self, components: list[_Component]) -> Floats:
        excesses = (item.amplitude * self._templates[item.row] for item in components)
        return sum(excesses, np.zeros(self._templates.shape[1]))

    def _sum_priors(self, components: list[_Component]) -> float:
        depth, depth_sd = PARAMETERS.obstruction_depth
        return sum(
            self._prior_nats.item(item.row)
            + self._is_shadow.item(item.row) * ((item.amplitude - depth) / depth_sd) ** 2 / 2
            for item in components
        )


def _compute_distances_m(points: Floats, others: Floats) -> Floats:
    distances_m: Floats = np.sqrt(
        (points[:, :1] - others[:, 0]) ** 2 + (points[:, 1:] - others[:, 1]) ** 2
    )
    return distances_m
