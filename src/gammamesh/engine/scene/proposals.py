"""Finds the peaks that a fit leaves, and proposes the scenes that may explain them."""

import math
from collections.abc import Iterator
from functools import cached_property
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Flags, Floats, Indexes, Point, Singles
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.scene.components import Component, build_source
from gammamesh.engine.scene.detectors import MAX_OUTSIDE_NATS
from gammamesh.engine.scene.fit import MIN_PRECISION, SceneFit
from gammamesh.engine.scene.mixtures import list_mixtures
from gammamesh.engine.scene.priors import ABSENT, Kind
from gammamesh.engine.scene.signatures import (
    DIPOLE_INDEXES,
    PATCH_SDS,
    RADII_SPACINGS,
    SOURCE_TERM_COUNT,
)
from gammamesh.engine.scene.time_axis import MIN_RAMP_S
from gammamesh.engine.scene.timing_priors import NEAR_S
from gammamesh.engine.scene.window import Window

PEAK_SPACINGS, NEIGHBOR_SPACINGS = 1.15, 2.3
"""[tuned] The distance from a peak within which its cause is sought, and within which components
can take each other's counts."""

SCREEN_SPACINGS, MAX_SCREEN_COUNT, CELL_SPACINGS = 1 / 3, 2500, 1 / 6
"""[tuned] The step of the grid on which peaks are found, its size, and the step around a peak."""

PEAK_SIGMAS, MASKED_PEAK_SIGMAS = 3.8, 3.2
"""[tuned] The least z of a peak, and of a rise in the second of a source's change."""

MAX_ONSET_COUNT, MIN_KEPT_SHARE = 4, 0.05
"""[tuned] At this many of those seconds, z allows for what the fit has taken of a rise, if that
leaves this share of its information."""

MIN_MASKED_SIGMAS = 2.0
"""[tuned] At other times, it does so for a rise that the fit has left this z of."""

DISTANT_SPACINGS, BEARING_COUNT = np.array([2.0, 4.0, 8.0, 16.0]), 24
"""[tuned] Sources are also tried this far beyond the detectors, in this many directions."""

MIN_DROP_AGE_S, CERTAIN_DROP_SIGMAS = 40, 10.0
"""[physics] A younger drop may be a vehicle, unless it has this z."""

GATE_FACTOR, GATE_NATS = 1.2, 3.0
"""[tuned] A fit may gain this multiple of a template's linearized gain, and this much more."""

SHAPE_NATS = {Kind.SHADOW: 2.0, Kind.RAIN: 7.0, Kind.FAULT: 2.0, Kind.GROUP: 4.0}
"""[tuned] The least that the level and the shape of a rival cost in its Laplace integral."""

MIXTURE_SPACINGS, MIN_MIXTURE_NATS = 3.5, 8.0
"""[tuned] The sources that replace components lie this close to one, and each gains this much."""

HALF_SPACINGS = 0.8
"""[tuned] How far from a source the fit of its halves starts."""

LOG_RADII = np.log([0.55, 1.0, 2.0])
GROUP_SIZES = np.array([2, 3, 4, 5, 6, 7, 9, 12])
CANDIDATE_COUNT = 30
"""[tuned] The patches and groups that are tried, and how many are ranked with the level's prior."""

BEAM_HALF_WIDTHS, BEAM_OFFSETS = np.array([0.07, 0.12, 0.2]), np.linspace(-0.9, 0.9, 7)
MAX_BEAM_GAIN = 10.0
"""[physics] In radians, in half-widths from a peak, and relative to the source's strength."""

MIN_REMAINDER = 0.03
"""[tuned] The least share of its level that a weakened component starts from."""

_AXIS = np.linspace(-7 * CELL_SPACINGS, 7 * CELL_SPACINGS, 15)
_OFFSETS = (_SQUARE := build_grid(_AXIS, _AXIS))[np.hypot(*_SQUARE.T) < PEAK_SPACINGS]


class Peak(NamedTuple):
    """The residuals step at the start of a bin, with the signed z `sigmas`."""

    point: Point
    bin_index: int
    sigmas: float


class Proposal(NamedTuple):
    """A `scene`, and an optimistic estimate of what it gains once it is fitted."""

    gain_nats: float
    scene: list[Component]


class Proposer:
    def __init__(self, geometry: Geometry) -> None:
        self._geometry = geometry

    @cached_property
    def _screen(self) -> tuple[Floats, Singles, Singles]:
        """The points, templates and their squares: of sources on a grid, and of single slots."""
        geometry, spacing_m = self._geometry, self._geometry.spacing_m
        points_m = geometry.positions[geometry.active, :2]
        low_m, high_m = points_m.min(axis=0) - spacing_m / 2, points_m.max(axis=0) + spacing_m / 2
        step_m = max(
            SCREEN_SPACINGS * spacing_m, math.sqrt((high_m - low_m).prod() / MAX_SCREEN_COUNT)
        )
        axes_m = [np.arange(low, high, step_m) for low, high in zip(low_m, high_m, strict=True)]
        cells_m = build_grid(*axes_m)
        responses = geometry.compute_responses(cells_m)
        responses /= responses.max(axis=1, keepdims=True) + 1e-300
        templates = np.vstack([responses, np.eye(geometry.slot_count)]).astype(np.float32)
        return np.vstack([cells_m, geometry.positions[:, :2]]), templates, templates**2

    @cached_property
    def _distant_cells_m(self) -> Floats:
        points_m = self._geometry.positions[self._geometry.active, :2]
        angles = np.linspace(0, math.tau, BEARING_COUNT, endpoint=False)
        directions, center_m = (
            np.column_stack([np.cos(angles), np.sin(angles)]),
            points_m.mean(axis=0),
        )
        distances_m = ((points_m - center_m) @ directions.T).max(axis=0)
        distances_m = distances_m + self._geometry.spacing_m * DISTANT_SPACINGS[:, None]
        cells_m: Floats = (center_m + distances_m[..., None] * directions).reshape(-1, 2)
        return cells_m

    def list_peaks(
        self, fit: SceneFit, center: Point | None, previous_s: int = 0
    ) -> Iterator[Peak]:
        """Yield the peaks of the residuals, from the highest on: all, or those near `center`.

        What a source has masked is sought only if that source has aged since `previous_s`.
        """
        (points_m, templates, squares), spacing_m = self._screen, self._geometry.spacing_m
        if center is not None:
            is_near = self._find_near_points(center)
            points_m, templates, squares = points_m[is_near], templates[is_near], squares[is_near]
        precisions = fit.precisions[1:].T.clip(1e-12).astype(np.float32)
        sds = np.sqrt(squares @ precisions + 1e-30)
        sigmas = templates @ fit.scores[1:].T.astype(np.float32) / sds
        magnitudes = np.abs(sigmas)
        masked_steps = self._list_masked_steps(fit, sigmas, previous_s) if center is None else []
        for rows, column, relief in masked_steps:
            scores, marginal = fit.project_templates(templates[rows], column + 1)
            masked = scores / np.sqrt(np.maximum(marginal, MIN_KEPT_SHARE * sds[rows, column] ** 2))
            sigmas[rows, column], magnitudes[rows, column] = masked, masked + relief
        while magnitudes.size and magnitudes.flat[peak := int(magnitudes.argmax())] > PEAK_SIGMAS:
            cell, index = divmod(peak, sigmas.shape[1])
            point = points_m.item(cell, 0), points_m.item(cell, 1)
            yield Peak(point, index + 1, sigmas.item(cell, index))
            is_near = np.hypot(*(points_m - point).T) < 1.5 * PEAK_SPACINGS * spacing_m
            magnitudes[is_near] *= sigmas[is_near] * sigmas[cell, index] < 0

    def _list_masked_steps(
        self, fit: SceneFit, sigmas: Floats, previous_s: int
    ) -> list[tuple[Indexes, int, float]]:
        """Return the rows and a column of the rises `sigmas` that sources may have taken a part of.

        With each comes the z by which their threshold is lower. They are those in the second of a
        source's change, and the highest one beside a source within NEAR_S of its change.
        """
        axis, edges_s, steps = fit.window.axis, fit.window.axis.edges_s[1:-1], []
        sources = sorted((c for c in fit.scene if c.kind is Kind.SOURCE), key=lambda c: c.changed_s)
        onsets_s = sorted({c.changed_s for c in sources if c.is_active_source})[-MAX_ONSET_COUNT:]
        onsets_s = [s for s in onsets_s if axis.has_aged(s, previous_s)]
        for column in (index for index, s in enumerate(edges_s.tolist()) if s in onsets_s):
            rows = np.flatnonzero(sigmas[:, column] > MASKED_PEAK_SIGMAS * MIN_KEPT_SHARE**0.5)
            steps.append((rows, column, PEAK_SIGMAS - MASKED_PEAK_SIGMAS))
        for source in sources[-MAX_ONSET_COUNT:]:
            if not axis.has_aged(source.changed_s + NEAR_S, previous_s):
                continue
            rows = np.flatnonzero(self._find_near_points(source.point))
            is_near = (np.abs(edges_s - source.changed_s) <= NEAR_S) & (edges_s != source.changed_s)
            highest = sigmas[rows].max(axis=0, initial=0) * is_near
            if highest.max(initial=0) > MIN_MASKED_SIGMAS:
                steps.insert(0, (rows, int(highest.argmax()), 0.0))
        return steps

    def _find_near_points(self, center: Point) -> Flags:
        x_m, y_m = (self._screen[0] - center).T
        is_near: Flags = x_m**2 + y_m**2 < (NEIGHBOR_SPACINGS * self._geometry.spacing_m) ** 2
        return is_near

    def list_proposals(
        self, fit: SceneFit, peak: Peak, excluded_kind: Kind | None = None
    ) -> list[Proposal]:
        """Return a scene for each kind of step that `peak` may be, from the most promising on."""
        age_s = fit.window.axis.end_s - fit.window.axis.edges_s[peak.bin_index]
        kinds = [kind for kind in Kind if kind is not excluded_kind]
        if peak.sigmas < 0 or age_s < MIN_RAMP_S:
            kinds = [kind for kind in kinds if kind is not Kind.RAIN]
        if -CERTAIN_DROP_SIGMAS < peak.sigmas < 0 and age_s < MIN_DROP_AGE_S:
            kinds = []
        proposals = [self.propose_birth(fit, peak, kind) for kind in kinds if kind is not Kind.BEAM]
        if Kind.BEAM in kinds and peak.sigmas > 0:
            proposals += self._propose_beam(fit, peak)
        reach_m = NEIGHBOR_SPACINGS * self._geometry.spacing_m
        for component in fit.scene:
            if math.dist(component.point, peak.point) < reach_m:
                proposals += propose_changes(fit, component, peak.bin_index)
        return sorted(proposals, key=lambda proposal: -proposal.gain_nats)

    def propose_birth(self, fit: SceneFit, peak: Peak, kind: Kind) -> Proposal:
        """Add the likeliest component of `kind` that arrives at `peak`, or that leaves there."""
        window, sign = fit.window, math.copysign(1, peak.sigmas)
        cells_m = peak.point + self._geometry.spacing_m * _OFFSETS
        if kind is Kind.SOURCE:
            cells_m = np.vstack([cells_m, self._distant_cells_m])
        family, slots = self._build_templates(fit, kind, cells_m)
        templates = family.reshape(-1, len(slots))
        floors = MIN_PRECISION * templates.max(axis=1) ** 2  # a distant source's template is tiny
        scores, precisions = fit.project_templates(templates, peak.bin_index, slots, floors)
        precisions += 1e-300
        scores *= sign
        is_distant = np.arange(len(templates)) % len(cells_m) >= len(_OFFSETS)
        gains, levels = scores.clip(0) ** 2 / precisions / 2, (scores / precisions).clip(1e-3)
        prior, gains = window.priors[kind], gains - MAX_OUTSIDE_NATS * is_distant
        rows = gains.argsort()[-CANDIDATE_COUNT:]
        nats = levels * (scores - levels * precisions / 2) - MAX_OUTSIDE_NATS * is_distant
        best = rows.item((nats[rows] + prior.evaluate_levels(np.log(levels[rows]))[:, 0]).argmax())
        variant, cell = divmod(best, len(cells_m))
        terms = [0.0] * SOURCE_TERM_COUNT * (kind is Kind.SOURCE)
        terms += [LOG_RADII[variant], *0 * PATCH_SDS[kind][1:]] if kind in RADII_SPACINGS else []
        is_arrival = not terms or (sign > 0) != (kind is Kind.SHADOW)
        time_s = window.axis.edges_s.item(peak.bin_index)
        members = [] if terms else slots[templates[best] != 0].tolist()
        point_m = window.detectors.points_m[members].mean(axis=0) if members else cells_m[cell]
        component = Component(
            kind=kind,
            shape=np.append(point_m, terms),
            changes=((time_s, window.axis.end_s if kind is Kind.RAIN else time_s),),
            log_levels=np.array([ABSENT, math.log(levels[best])][:: 1 if is_arrival else -1]),
            scatter_sd=prior.scatter_sd,
            members=tuple(members),
            sign=1.0 if terms else sign,
        ).clip_parameters()
        priors = component.compute_timing_priors(window, 0, fit.scene)
        prior_nats = priors.max()
        if kind is not Kind.RAIN:
            prior_nats = priors[window.axis.find_timing((time_s, time_s))]
            prior_nats -= math.log(self._geometry.slot_count)
        prior_nats -= SHAPE_NATS.get(kind, 0.0)
        return Proposal(GATE_FACTOR * gains[best] + prior_nats + GATE_NATS, [*fit.scene, component])

    def list_mixtures(self, fit: SceneFit, replaced: list[Component]) -> Iterator[list[Component]]:
        """Yield ever more sources that arrive with the first of `replaced`, instead of them all."""
        window, geometry = fit.window, self._geometry
        points_m = np.array([component.point for component in replaced])
        cells_m = self._screen[0][: -geometry.slot_count]
        distances_m = np.linalg.norm(cells_m - points_m[:, None], axis=2).min(axis=0)
        is_near = distances_m < MIXTURE_SPACINGS * geometry.spacing_m
        cells_m = np.vstack([points_m, cells_m[is_near], self._distant_cells_m])
        costs = np.zeros(len(cells_m))
        costs[-len(self._distant_cells_m) :] = MAX_OUTSIDE_NATS
        templates = geometry.compute_responses(cells_m)
        sizes = templates.max(axis=1) + 1e-300
        changes = min(component.changes for component in replaced)
        scatter_sd = window.priors[Kind.SOURCE].scatter_sd
        removed = [replace(component, scatter_sd=scatter_sd) for component in replaced]
        others = SceneFit(window, [c for c in fit.scene if c not in replaced], removed)
        profile = window.axis.get_profiles(changes)[1]
        scores, gram = others.compute_gram(templates / sizes[:, None], profile)
        for rows, levels, gain_nats in list_mixtures(scores, gram, costs):
            if len(rows) > 1 and gain_nats < MIN_MIXTURE_NATS:
                return
            yield [
                replace(build_source(cells_m[row], level, 0, scatter_sd), changes=changes)
                for row, level in zip(rows, levels / sizes[rows], strict=True)
            ]

    def _propose_beam(self, fit: SceneFit, peak: Peak) -> list[Proposal]:
        """Add the likeliest wedge through `peak`, from the source that adds most there."""
        detectors, slot = fit.window.detectors, fit.window.detectors.find_nearest_slot(peak.point)
        rates_cps = {
            c: math.exp(c.log_levels[-1]) * posterior.linearization.rates_cps[slot]
            for c, posterior in zip(fit.scene, fit.posteriors, strict=True)
            if c.is_active_source and len(c.changes) == 1
        }
        if (source := max(rates_cps, key=rates_cps.__getitem__, default=None)) is None:
            return []
        bearings = np.angle(
            (detectors.points_m - source.point)
            @ (1, 1j)
            / complex(*np.subtract(peak.point, source.point) + 1e-9)
        )
        offsets = np.abs(bearings - BEAM_OFFSETS[:, None, None] * BEAM_HALF_WIDTHS[:, None])
        is_inside = (offsets < BEAM_HALF_WIDTHS[:, None]).reshape(-1, len(bearings))
        templates = is_inside * self._geometry.compute_responses(source.shape[None, :2])
        index = int(fit.window.axis.edges_s.searchsorted(source.changed_s, "right")) - 1
        scores, precisions = fit.project_templates(templates, index)
        levels = scores / precisions
        is_possible = (levels > 0) & (levels < MAX_BEAM_GAIN * math.exp(source.log_levels[-1]))
        gains = scores * levels / 2 * (is_possible & (is_inside.sum(axis=1) > 1))
        if gains[best := gains.argmax()] <= 0:
            return []
        prior = fit.window.priors[Kind.BEAM]
        beam = Component(
            kind=Kind.BEAM,
            shape=np.append(peak.point, source.point),
            changes=source.changes,
            log_levels=np.array([ABSENT, math.log(levels[best])]),
            scatter_sd=prior.scatter_sd,
            members=tuple(np.flatnonzero(is_inside[best]).tolist()),
        )
        gain_nats = GATE_FACTOR * gains[best] + prior.relief_nats[1] - prior.arrival_nats
        return [Proposal(gain_nats, [*fit.scene, beam])]

    def _build_templates(
        self, fit: SceneFit, kind: Kind, cells_m: Floats
    ) -> tuple[Floats, Indexes]:
        """Return the magnitudes [variants, cells, slots] of the signatures of `kind`, and `slots`.

        They are 0 at all other slots.
        """
        geometry, detectors = self._geometry, fit.window.detectors
        slots = np.arange(geometry.slot_count)
        if kind is Kind.SOURCE:
            return geometry.compute_responses(cells_m)[None], slots
        squares_m2 = geometry.compute_squared_distances_m2(cells_m)
        if kind in RADII_SPACINGS:
            radii_m = RADII_SPACINGS[kind] * geometry.spacing_m * np.exp(LOG_RADII)[:, None, None]
            if kind is Kind.RAIN:
                radii_m4 = radii_m[:-1] ** 4
                return radii_m4 * detectors.responses_cps / (radii_m4 + squares_m2**2), slots
            return radii_m**2 * detectors.levels_cps / (radii_m**2 + squares_m2), slots
        squares_m2[:, ~detectors.is_used] = np.inf
        if kind is Kind.GROUP:
            nearest = squares_m2.argsort(axis=1)[:, : GROUP_SIZES[-1]]
            ranks = np.full(squares_m2.shape, GROUP_SIZES[-1])
            ranks[np.arange(len(ranks))[:, None], nearest] = slots[: GROUP_SIZES[-1]]
            slots = np.flatnonzero(np.bincount(nearest.ravel()))
            is_member = ranks[:, slots] < GROUP_SIZES[:, None, None]
        else:
            nearest = squares_m2.argmin(axis=1)[:, None]
            is_together = geometry.groups == geometry.groups[nearest]
            slots = np.flatnonzero(is_together.any(axis=0))
            is_member = np.array([slots == nearest, is_together[:, slots]])
        return detectors.levels_cps[slots] * is_member, slots


def bisect_source(window: Window, source: Component) -> list[Component]:
    """Return two even halves of `source`, on the axis of its second harmonic.

    That is what one source has taken of a pair. A grid is too coarse to prefer them to more parts.
    """
    angle = math.atan2(*(source.shape.item(index + 1) for index in DIPOLE_INDEXES[::-1])) / 2
    offset_m = (
        HALF_SPACINGS * window.detectors.spacing_m * np.array([math.cos(angle), math.sin(angle)])
    )
    half_cps, scatter_sd = (
        math.exp(source.log_levels[-1]) / 2,
        window.priors[Kind.SOURCE].scatter_sd,
    )
    return [
        replace(build_source(point, half_cps, 0, scatter_sd), changes=source.changes)
        for point in (source.point + offset_m, source.point - offset_m)
    ]


def propose_changes(fit: SceneFit, component: Component, index: int) -> list[Proposal]:
    """Return the scenes in which `component` changes its level, or ends, at the bin `index`."""
    time_s = fit.window.axis.edges_s.item(index)
    segment = sum(start_s < time_s for start_s, _ in component.changes)
    level = math.exp(component.log_levels[segment])
    if level == 0 or time_s in dict(component.changes):
        return []
    rates_cps = component.compute_signature(fit.window.detectors).rates_cps
    (score,), (precision,) = fit.project_templates(rates_cps[None], index)
    changes = (*component.changes[:segment], (time_s, time_s), *component.changes[segment:])
    jumps = [max(score / precision, (MIN_REMAINDER - 1) * level)]
    proposals = []
    for jump in jumps + [-level] * (segment == len(component.changes)):
        log_level = math.log(level + jump) if level + jump else ABSENT
        log_levels = np.insert(component.log_levels, segment + 1, log_level)
        changed = replace(component, changes=changes, log_levels=log_levels, due_s=0)
        gain_nats = GATE_FACTOR * jump * (score - jump * precision / 2) + 2 * GATE_NATS
        gain_nats -= fit.window.priors[component.kind].change_nats
        proposals.append(Proposal(gain_nats, [changed if c is component else c for c in fit.scene]))
    return proposals
