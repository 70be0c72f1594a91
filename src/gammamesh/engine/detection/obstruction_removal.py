"""Bayes factors of an obstruction that leaves.

An obstruction hides a bounded fraction of the background. Its shadow falls with the square of the
distance, as a source's excess does, so the steps alone hardly tell the two apart. The levels before
the steps say more, because an obstruction holds its detectors below their open-ground level. That
level is remembered if a detector has ever had it, and is otherwise estimated from its neighbors.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import NEVER_S, Flags, Floats, Indexes, compile_kernel, compute_medians
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import Change, ChangeKind
from gammamesh.engine.background.hot_spots import NEIGHBOR_COUNT, compute_log_ratios
from gammamesh.engine.detection.hypotheses import (
    IMPOSSIBLE,
    add_scatter,
    integrate_normal,
    integrate_subsets,
    project_templates,
    sum_logs,
)
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.pacing import offer_pause
from gammamesh.engine.parameters import PARAMETERS

SHAPE_COUNT = 2048
LOCAL_SHAPE_COUNT, LOCAL_SD = 384, 0.3
"""A further sample around the likeliest shape, and its deviation relative to that shape's size."""

REFINEMENT_COUNT = 2
"""[tuned] The most such samples. Each surrounds the likeliest shape of the one before it."""

WIDE_SCATTER_SD = 0.5
"""[tuned] Spread of the detectors about the shadow of a ship or a wide object, relative to it."""

MAX_DEPTH = 0.7
"""[physics] The most that a departure adds, relative to the covered level: 40% was hidden."""

MIN_RESOLVED_NATS = 2.0
"""A sample resolves the likelihood if its sum exceeds its largest term by this much."""

OFFSET_SD_M = 20.0
"""Of the importance distribution of a shape's position around the peak's detector."""

EXTENT_SD_SHARE = 1 / 3
"""A shape's position deviates further by this part of its length, or of a steep one's width."""

CENTER_NEIGHBOR_COUNT = 4
"""The shapes around a detector also serve a source that is highest at one of its nearest."""

COVER_FRACTION = 0.08
"""A region this far below its long-term level is covered, by snow for example."""

MIN_DEFICIT_SD_COUNT = 3
"""A level this many `open_level_sd` from the long-term one is covered, or a new open level."""

MAX_OPEN_RATIO = 1.5
"""[physics] The most that one departure raises a level."""

MIN_LEVEL_RATIO = 0.25
"""[physics] Of the open-ground level: cosmic rays and a tube's own counts cannot be hidden."""

MIN_SITING_SD, SITING_INFLATION = 0.03, 1.1
"""[tuned] The least spread of the levels about their neighbors', and a margin for its error."""

MAX_SURPLUS_SD_COUNT, MAX_LOG_DEFICIT = 2.5, 0.5
"""[physics] A level farther from its neighbors' is that of another size of detector."""

DEFICIT_SD = 0.1
"""[tuned] The error of a remembered deficit, relative to it."""

SUBSET_FRACTION = 0.15
"""[tuned] The probability that one departure uncovers a given covered detector of a patch."""

_SHARES, _SHARE_SDS = np.array([[[1.0], [0.5]], [[0.1], [0.25]]])
"""All or a part of a remembered deficit ends: the means of that share, and its deviations."""

_FAMILIES = (
    (0.8, 0.65, (5, 50), (4, 16), False),
    (0.1, 0.2, (60, 300), (8, 30), False),
    (0.1, 0.15, (0, 60), (16, 100), True),
)
"""Stacks, ships and wide objects: probability, share of the samples, range of the length and of
the half width in meters, and whether the edge is steep."""

_MASK_RADII = np.array([0.7, 1.2, 2.0, 4.0])
_MASK_OFFSETS = np.append(0, 0.7 * np.exp(2j * np.pi * np.arange(6) / 6)).reshape(-1, 1).view(float)
"""In spacings: the areas in which a remembered deficit may end."""

_CENTRAL_MASK = 2, 0
"""The radius and offset of the area within which a deficit's error counts."""


class Deficits(NamedTuple):
    """How far each slot reads below its open-ground level in cps, and the variance of that."""

    mean: Floats
    variance: Floats

    def select(self, slots: Indexes) -> "Deficits":
        return Deficits(self.mean[slots], self.variance[slots])


class Levels(NamedTuple):
    """Each slot's dry level before an onset, what rain added to it, and its open-ground level."""

    dry_cps: Floats
    rain_cps: Floats
    open_cps: Floats


def _draw_shapes() -> Floats:
    """Return [7, shapes]: bearing, two offsets, length, half width, family and log area."""
    generator, shapes = np.random.default_rng(0), []
    for family, (probability, share, length_range_m, width_range_m, is_steep) in enumerate(
        _FAMILIES
    ):
        count = int(share * SHAPE_COUNT)
        lengths_m = generator.uniform(*length_range_m, count)
        widths_m = generator.uniform(*width_range_m, count)
        sds_m = OFFSET_SD_M + EXTENT_SD_SHARE * (np.outer((1, 0), lengths_m) + is_steep * widths_m)
        normals = generator.normal(size=(2, count))
        log_areas = (normals**2 / 2 + np.log(math.sqrt(2 * math.pi) * sds_m)).sum(axis=0)
        log_areas += math.log(probability / count)
        bearings, kinds = generator.uniform(0, math.pi, count), np.full(count, family)
        shapes.append(np.vstack([bearings, normals * sds_m, lengths_m, widths_m, kinds, log_areas]))
    return np.hstack(shapes)


_LENGTH, _WIDTH, _FAMILY, _LOG_AREA = range(3, 7)
_STACK_FAMILY = 0
_SHAPES = _draw_shapes()
_IS_STEEP = np.array([family[-1] for family in _FAMILIES])
_LOCAL_NORMALS = np.random.default_rng(1).normal(size=(_FAMILY, LOCAL_SHAPE_COUNT))


def _draw_similar_shapes(shape: Floats) -> Floats:
    """Return importance samples around `shape` [7], in the form of `_draw_shapes`."""
    probability, _, *ranges_m, _ = _FAMILIES[int(shape[_FAMILY])]
    lows_m, highs_m = np.array(ranges_m).T
    length_m, width_m = shape[[_LENGTH, _WIDTH]]
    bearing_sd = LOCAL_SD * min(width_m / (length_m / 2 + 1), 1)
    sds = np.array(
        [
            bearing_sd,
            LOCAL_SD * (width_m + EXTENT_SD_SHARE * length_m),
            LOCAL_SD * width_m,
            *(LOCAL_SD * (highs_m - lows_m)),
        ]
    )
    values = shape[:_FAMILY, None] + sds[:, None] * _LOCAL_NORMALS
    log_areas = (_LOCAL_NORMALS**2 / 2 + np.log(math.sqrt(2 * math.pi) * sds[:, None])).sum(axis=0)
    log_areas += math.log(probability / (math.pi * np.prod(highs_m - lows_m) * LOCAL_SHAPE_COUNT))
    is_possible = ((lows_m < values[_LENGTH:].T) & (highs_m > values[_LENGTH:].T)).all(axis=1)
    return np.vstack([values, np.full(LOCAL_SHAPE_COUNT, shape[_FAMILY]), log_areas])[
        :, is_possible
    ]


def compute_common_ratios(levels_cps: Floats, references_cps: Floats) -> Floats:
    """Return the common drift of `levels_cps` [..., slots], as a factor. A cover is not drift."""
    is_learned = references_cps > 0
    medians = compute_medians(levels_cps[..., is_learned] / references_cps[is_learned])
    return np.where(medians > 1 - COVER_FRACTION, medians, 1.0)


def _compute_level_sds(states: Floats, dry_fields: Floats) -> Floats:
    """Return the standard deviation [edges, slots] in cps of the dry levels in `states`.

    It is the lower of those with and without the excess, since the counts measure only their sum.
    """
    variances = states[:, smoother.P_LL] + dry_fields * (
        2 * states[:, smoother.P_LR] + dry_fields * states[:, smoother.P_RR]
    )
    covariances = states[:, smoother.P_LE] + dry_fields * states[:, smoother.P_RE]
    variances += np.minimum(2 * covariances + states[:, smoother.P_EE], 0)
    sds_cps: Floats = np.sqrt(np.maximum(variances, 0))
    return sds_cps


def find_open_levels(
    changes: list[Change],
    edges_s: Indexes,
    states: Floats,
    weathers: Floats,
    is_provisional: Flags,
) -> Floats:
    """Return each slot's long-term level, or the highest dry one in `states` if clearly higher.

    At the slots `is_provisional`, the newest level without any excess is the long-term one.
    A level that is less certain than `open_level_sd` counts only with its lower bound.
    """
    references_cps: Floats = states[-1, smoother.REFERENCE]
    if not references_cps.any():
        return references_cps
    dry_fields = weathers[:, smoother.DRY_FIELD, None]
    levels_cps = states[:, smoother.LEVEL] + dry_fields * states[:, smoother.RESPONSE]
    newest_cps = np.minimum(levels_cps[-1], 2 * references_cps)
    references_cps = np.where(is_provisional & (newest_cps > 0), newest_cps, references_cps)
    levels_cps += states[:, smoother.EXCESS]
    ratios = levels_cps / (references_cps + 1e-9)
    ratios /= compute_common_ratios(levels_cps, references_cps)[:, None]
    relative_sds = _compute_level_sds(states, dry_fields) / (references_cps + 1e-9)
    ratios -= MIN_DEFICIT_SD_COUNT * np.maximum(relative_sds - PARAMETERS.open_level_sd, 0)
    ratios[weathers[:, smoother.PEAK] > PARAMETERS.dry_field] = 0
    if sources := [change for change in changes if change.kind is ChangeKind.SOURCE]:
        starts_s = [change.start[0] for change in sources]
        ends_s = [NEVER_S if change.end is None else change.end[1] for change in sources]
        is_present = (edges_s[:, None] > starts_s) & (edges_s[:, None] <= ends_s)
        excesses = np.array([change.excess for change in sources])
        is_lifted = excesses > PARAMETERS.open_level_sd * references_cps
        ratios[np.matmul(is_present, is_lifted, dtype=np.float32) > 0] = 0
    peaks = np.minimum(ratios.max(axis=0), MAX_OPEN_RATIO)
    is_higher = peaks > 1 + MIN_DEFICIT_SD_COUNT * PARAMETERS.open_level_sd
    return references_cps * np.where(is_higher, peaks, 1)


def _integrate_return(
    marginal: tuple[Floats, Floats], deficits: Floats, variances: Floats
) -> float:
    """Average over the end of all, or a part, of each of `deficits` [areas, slots]."""
    ratio, *scattered = add_scatter(*marginal, variances)
    scores, informations = project_templates(deficits, *scattered)
    ratios = integrate_normal(scores, informations, _SHARES, _SHARE_SDS)
    count = ratios.size * PARAMETERS.obstructions_per_region
    return ratio + sum_logs(ratios.ravel()) - math.log(count)


@compile_kernel
def _fill_shadows(
    x_m: Floats, y_m: Floats, cosines: Floats, sines: Floats, shapes: Floats
) -> Floats:
    shadows = np.empty((len(cosines), len(x_m)))
    for index in range(len(cosines)):
        cosine, sine, along_m, across_m = (
            cosines[index],
            sines[index],
            shapes[1, index],
            shapes[2, index],
        )
        half_m, width_m = shapes[_LENGTH, index] / 2, shapes[_WIDTH, index]
        is_steep = _IS_STEEP[int(shapes[_FAMILY, index])]
        for slot in range(len(x_m)):
            beyond_m = max(abs(x_m[slot] * cosine + y_m[slot] * sine - along_m) - half_m, 0.0)
            beside_m = y_m[slot] * cosine - x_m[slot] * sine - across_m
            square = (beyond_m**2 + beside_m**2) / width_m**2
            shadows[index, slot] = 1 / (1 + square + is_steep * square * square * square)
    return shadows


class ObstructionRemovalTest:
    """Both Bayes factors are those of one departure in the region, as a source's is of one."""

    def __init__(self, geometry: Geometry) -> None:
        self._geometry = geometry
        self._log_unit = -math.log(max(int(geometry.own.sum()), 1))

    def build_shadows(self, slot: int, slots: Indexes, shapes: Floats = _SHAPES) -> Floats:
        """Return the relative shadows [shapes, slots] of obstructions near `slot`."""
        positions = self._geometry.positions
        x_m, y_m = (positions[slots, axis] - positions[slot, axis] for axis in (0, 1))
        return _fill_shadows(x_m, y_m, np.cos(shapes[0]), np.sin(shapes[0]), shapes)

    def integrate_departures(
        self,
        marginal: tuple[Floats, Floats],
        steps: Floats,
        levels: Levels,
        shadows: Floats,
        slot: int,
        slots: Indexes,
        seen_excesses: Sequence[Floats] = (),
        *,
        is_yard: bool = True,
    ) -> tuple[float, float, float]:
        """Return the nats of a departure near `slot`: remembered, an unknown stack, or wider.

        `marginal` holds s and Q of the patch `slots`, and `steps` its estimated steps.
        `seen_excesses` are the measured shadows on it of the obstructions that stand. Unless
        `is_yard`, low levels are no evidence of a wide one: water and lawns lower as wide an area.
        """
        offer_pause()
        open_cps, remembered = levels.open_cps, IMPOSSIBLE
        center = int(slots[(steps / self._geometry.efficiency[slots]).argmax()])
        if center not in self._geometry.nearest_slots[slot, :CENTER_NEIGHBOR_COUNT]:
            slot, shadows = center, self.build_shadows(center, slots)
        levels_cps = np.maximum(levels.dry_cps, MIN_LEVEL_RATIO * open_cps) * (open_cps > 0)
        rates_cps = levels_cps + levels.rain_cps
        deficits = open_cps * compute_common_ratios(levels_cps, open_cps) - levels_cps
        deficits = (deficits * rates_cps / (levels_cps + 1e-9))[slots]
        sds = PARAMETERS.open_level_sd * open_cps[slots]
        if (is_covered := deficits > MIN_DEFICIT_SD_COUNT * sds).any():
            area = self._integrate_remembered(*marginal, slot, slots, Deficits(deficits, sds**2))
            subsets = integrate_subsets(*marginal, deficits * is_covered, SUBSET_FRACTION)
            remembered = float(np.logaddexp(area, subsets + self._log_unit))
        for excess in seen_excesses:
            if (-excess > MIN_DEFICIT_SD_COUNT * sds).any():
                nats = _integrate_return(marginal, -excess[None], (DEFICIT_SD * excess) ** 2)
                remembered = float(np.logaddexp(remembered, nats))
        rough = self._compare_neighbors(levels_cps)
        scales_cps = np.maximum(rates_cps + np.maximum(rough.mean, 0) / 2, open_cps)[slots]
        stack, wide = self._integrate_unknown(
            marginal, steps, shadows, scales_cps, rough.select(slots), slot, slots, is_yard
        )
        # The shapes' scatter is normal, but no detector can rise beyond what was hidden.
        limits_cps = np.maximum(MAX_DEPTH * rates_cps[slots], deficits)
        surplus_nats = float(np.maximum(steps - limits_cps, 0) ** 2 @ marginal[1].diagonal()) / 2
        return remembered, stack - surplus_nats, wide - surplus_nats

    def _compare_neighbors(self, levels_cps: Floats) -> Deficits:
        """Return the deficits against the median level of each slot's neighbors."""
        is_learned = levels_cps > 0
        log_ratios, sd = compute_log_ratios(self._geometry, levels_cps / self._geometry.efficiency)
        sd = SITING_INFLATION * max(sd, MIN_SITING_SD)
        log_ratios = np.clip(-log_ratios, -MAX_SURPLUS_SD_COUNT * sd, MAX_LOG_DEFICIT)
        scales_cps = levels_cps * np.exp(log_ratios / 2)
        return Deficits(log_ratios * scales_cps, np.where(is_learned, (sd * scales_cps) ** 2, 1e30))

    def _integrate_unknown(
        self,
        marginal: tuple[Floats, Floats],
        steps: Floats,
        shadows: Floats,
        scales_cps: Floats,
        rough: Deficits,
        slot: int,
        slots: Indexes,
        is_yard: bool,
    ) -> tuple[float, float]:
        """Sum over the stacks, and over the wider ones, among `shadows` of `scales_cps`.

        The shapes may be wrong by a share of `steps`, and a wide one by a share of its own shadow,
        which reaches detectors that a source does not. `rough` measures the shadows again. A ship
        also lowers the neighbors that it compares with, so their mean shadow is not in it.
        """
        neighbors = self._geometry.nearest_slots[slots, :NEIGHBOR_COUNT]
        is_neighbor = (neighbors[..., None] == slots).any(axis=1)
        contrasts = np.eye(len(slots)) - (is_neighbor / is_neighbor.sum(axis=1, keepdims=True)).T

        def compute_nats(shapes: Floats, templates: Floats, variances: Floats) -> Floats:
            """Return each shape's log weight, and its nats by the levels, and by the steps too."""
            ratio, *scattered = add_scatter(*marginal, variances)
            shown = templates @ contrasts
            before = np.array(
                [shown @ (rough.mean / rough.variance), shown**2 @ rough.variance**-1]
            )
            after = before + project_templates(templates, *scattered)
            depth, depth_sd = PARAMETERS.obstruction_depth
            return np.array(
                [
                    shapes[_LOG_AREA] - math.log(self._geometry.area_m2),
                    integrate_normal(before[0], before[1], depth, depth_sd),
                    integrate_normal(after[0], after[1], depth, depth_sd) + ratio,
                ]
            )

        shapes, templates = _SHAPES, shadows * scales_cps
        variances = (PARAMETERS.shadow_scatter_sd * steps) ** 2
        log_weights, before, after = compute_nats(shapes, templates, variances)
        # However clear a deficit is, only one of the region's obstructions leaves. That lowers no
        # shape below its prior, because the deficit may be another obstruction's.
        log_count = math.log(PARAMETERS.obstructions_per_region)
        penalty = float(np.logaddexp(0, sum_logs(log_weights + before) + log_count))
        wide_penalty = penalty if is_yard else math.inf
        is_stack = shapes[_FAMILY] == _STACK_FAMILY
        terms = log_weights + after - np.clip(before, 0, np.where(is_stack, penalty, wide_penalty))
        nats = {False: sum_logs(terms[is_stack]), True: sum_logs(terms[~is_stack])}
        for _ in range(REFINEMENT_COUNT):
            best = int(terms.argmax())
            is_wide = bool(shapes[_FAMILY, best] != _STACK_FAMILY)
            if not is_wide and sum_logs(terms) >= terms[best] + MIN_RESOLVED_NATS:
                break
            score, information = project_templates(templates[best, None], *marginal)[:, 0]
            sds = is_wide * WIDE_SCATTER_SD * np.clip(score / information, 0, MAX_DEPTH)
            sds = sds * templates[best]
            shapes = _draw_similar_shapes(shapes[:, best])
            templates = self.build_shadows(slot, slots, shapes) * scales_cps
            log_weights, before, after = compute_nats(shapes, templates, variances + sds**2)
            terms = log_weights + after - np.clip(before, 0, wide_penalty if is_wide else penalty)
            nats[is_wide] = max(nats[is_wide], sum_logs(terms))
        return nats[False], nats[True]

    def _integrate_remembered(
        self, scores: Floats, information: Floats, slot: int, slots: Indexes, deficits: Deficits
    ) -> float:
        """Average over the areas around `slot` in which all, or a part, of `deficits` ends."""
        geometry = self._geometry
        centers = geometry.positions[slot, :2] + geometry.spacing_m * _MASK_OFFSETS
        squares = geometry.compute_squared_distances_m2(centers)[:, slots] / geometry.spacing_m**2
        masks = 1 / (1 + (squares / _MASK_RADII[:, None, None] ** 2) ** 3)
        means = np.maximum(deficits.mean, 0)
        variances = (deficits.variance + (DEFICIT_SD * means) ** 2) * masks[_CENTRAL_MASK]
        return _integrate_return(
            (scores, information), masks.reshape(-1, len(slots)) * means, variances
        )
