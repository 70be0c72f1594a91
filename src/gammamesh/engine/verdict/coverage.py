"""Where a region can find a target source, and the upper limit that its counts set in each cell."""

import math
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.engine.arrays import Flags, Floats, Indexes, Singles, Slots, compile_kernel
from gammamesh.engine.background.field import build_edges
from gammamesh.engine.detection.contrast import Marginal
from gammamesh.engine.detection.thresholds import Thresholds, compute_thresholds
from gammamesh.engine.detection.yards import MARGIN_NATS
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.pacing import offer_pause
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.site import RegionLayout

COVERED_S, SLOW_S = 80, 860
HOUR_S = 3600
MIN_BACKGROUND_CPS = 0.1
TAP_COUNT = 16
VECTOR_LENGTH = 8
"""The field's modes are padded to a multiple of this, so that loops over them vectorize."""

EXCLUSION_NATS = PARAMETERS.exclusion_nats
DETECTION_MARGIN_SIGMAS = 2.33
"""The normal quantile of a detection probability of 0.99."""

_DEPTH, _DEPTH_SD = PARAMETERS.obstruction_depth
MIN_YARD_STEP_RATIO = _DEPTH + _DEPTH_SD * (math.sqrt(2 * MARGIN_NATS) + DETECTION_MARGIN_SIGMAS)
"""A step of this part of the background is too high for a departure, by the yard margin."""

MIXTURE_PENALTY_NATS = 3.0
"""How far the log of the mixture lies below the highest log likelihood ratio in it."""

RAIN_EFFICIENCY = 0.65
"""The fraction of a source's information that remains once the field must be fitted too."""

FULL_RAIN_FRACTION = 0.2
"""The rise of the background from which RAIN_EFFICIENCY applies in full."""

NO_LIMIT_CPS = 1e9
_MAX_SINGLE = np.finfo(np.float32).max / 2
CONTAINED_SHARE = 0.5
"""[physics] The part of a source's excess that is left if its container hides much background."""

MAX_EXCLUDED_SHARE = 0.33
"""[tuned] No strength is excluded of which the counts show more than this part of it.

Wald's test alone excludes up to a half, and so would clear a source of CONTAINED_SHARE.
"""

MAX_EDGE_SHARE, MAX_EDGE_COUNT = 0.2, 10
"""The side of a shower competes with a source only while it reaches fewer detectors than these."""

LAND_REACH = 1.5
"""In spacings. Cells farther from every detector may be water."""


class CellClass(IntEnum):
    BLIND = 0
    SLOW = 1
    COVERED = 2


Classes = NDArray[np.uint8]


class Coverage(NamedTuple):
    """Cells [len(y_m), len(x_m)]. The weakest strength is that found in 90 s at the desk.

    The last two mark the cells that are covered without the yard margin, and with it.
    """

    x_m: Floats
    y_m: Floats
    classes: Classes
    weakest_strength_cps: Floats
    is_covered_in_open: Flags
    is_covered_in_yard: Flags


@compile_kernel
def _compute_weakest_squares(
    slots: Slots,
    responses: Singles,
    groups: Indexes,
    distinct: Floats,
    weights: Floats,
    total: float,
    rest: float,
) -> Floats:
    out = np.empty(len(slots))
    for cell in range(len(slots)):
        information, largest, top = 1e-20, 0.0, 0
        for tap in range(slots.shape[1]):
            term = responses[cell, tap] ** 2 * weights[slots[cell, tap]]
            information += term
            if term > largest:
                largest, top = term, groups[slots[cell, tap]]
        remaining = 1e-20
        for tap in range(slots.shape[1]):
            if groups[slots[cell, tap]] != top:
                remaining += responses[cell, tap] ** 2 * weights[slots[cell, tap]]
        out[cell] = max(total / information, rest / min(remaining, distinct[cell] * information))
    return out


@compile_kernel
def _project_cells(
    slots: Slots,
    responses: Singles,
    scores: Floats,
    weights: Floats,
    leakage: Floats,
    cells: Indexes,
) -> Floats:
    padded = np.zeros((len(leakage), -(-leakage.shape[1] // VECTOR_LENGTH) * VECTOR_LENGTH))
    for slot in range(len(leakage)):
        for mode in range(leakage.shape[1]):
            padded[slot, mode] = leakage[slot, mode]
    out = np.empty((2, len(cells)))
    for index in range(len(cells)):
        cell, score, information = np.uint64(cells[index]), 0.0, 0.0
        for tap in range(TAP_COUNT):
            slot, response = slots[cell, tap], np.float64(responses[cell, tap])
            score += response * scores[slot]
            information += response * response * weights[slot]
        for mode in range(padded.shape[1]):
            hidden = 0.0
            for tap in range(TAP_COUNT):
                hidden += responses[cell, tap] * padded[slots[cell, tap], mode]
            information -= hidden * hidden
        out[0, index], out[1, index] = score * (information > 1e-12), max(information, 1e-30)
    return out


@compile_kernel
def _lower_limits(
    slots: Slots,
    responses: Singles,
    scores: Floats,
    weights: Floats,
    leakage: Floats,
    target_cps: float,
    shares: Floats,
    limits: Singles,
) -> None:
    cells, count = np.empty(len(limits), np.int64), 0
    for cell in range(len(limits)):
        cells[count] = cell
        count += limits[cell] > target_cps
    projections = _project_cells(slots, responses, scores, weights, leakage, cells[:count])
    for index in range(count):
        cell, score, information = cells[index], projections[0, index], projections[1, index]
        root = score + math.sqrt(score * score + 2 * EXCLUSION_NATS * information)
        excluded_cps = max(root / shares[cell], score / MAX_EXCLUDED_SHARE) / information
        limits[cell] = min(limits[cell], excluded_cps, NO_LIMIT_CPS)


@compile_kernel
def find_open_classes(limits: Singles, classes: Classes, target_cps: float) -> Classes:
    """Return [2, bins]: the highest of `classes` among the open cells, and among the untested ones.

    A cell is open while its entry in `limits` [bins, cells] exceeds `target_cps`, and untested
    while that is infinite.
    """
    highest = np.empty((2, len(limits)), np.uint8)
    for index in range(len(limits)):
        open_class = untested_class = blind = np.uint8(0)
        for cell in range(len(classes)):
            limit_cps, cell_class = limits[index, cell], classes[cell]
            open_class = max(open_class, cell_class if limit_cps > target_cps else blind)
            untested_class = max(untested_class, cell_class if limit_cps > _MAX_SINGLE else blind)
        highest[0, index], highest[1, index] = open_class, untested_class
    return highest


class CellTable:
    """A region's cells, each with its most responsive detectors."""

    def __init__(self, geometry: Geometry, config: DetectionConfig, thresholds: Thresholds) -> None:
        offer_pause()
        self.x_m, self.y_m = geometry.build_axes(geometry.cell_m)
        self.points = build_grid(self.x_m, self.y_m)
        self.slots, self.responses = geometry.compute_nearest_responses(self.points, TAP_COUNT)
        offer_pause()
        squares_m2 = geometry.compute_squared_distances_m2(self.points)
        self.is_land = (
            squares_m2[:, geometry.active] < (LAND_REACH * geometry.spacing_m) ** 2
        ).any(axis=1)
        self._groups = geometry.groups
        self.nearest_slots = np.where(geometry.active, squares_m2, np.inf).argmin(axis=1)
        self.target_cps = config.target_strength_cps
        templates, edges = (
            geometry.compute_responses(self.points) * geometry.active,
            build_edges(geometry),
        )
        # A source may stand at its cell's far side, which matters this close to a detector.
        rows = np.arange(len(templates))
        squared_heights_m2 = geometry.positions[self.nearest_slots, 2] ** 2
        distances_m = np.sqrt(squares_m2[rows, self.nearest_slots]) + np.array(
            [[0], [geometry.cell_m / 2]]
        )
        center_m2, far_m2 = distances_m**2 + squared_heights_m2
        self._nearest_responses = templates[rows, self.nearest_slots] * center_m2 / far_m2
        max_count = min(MAX_EDGE_SHARE * geometry.active.sum(), MAX_EDGE_COUNT)
        edges = edges[np.count_nonzero(edges, axis=1) < max_count]
        explained = (templates @ edges.T) ** 2 / ((edges**2).sum(axis=1) + 1e-30)
        self._distinct = (
            1 + 1e-6 - explained.max(axis=1, initial=0) / ((templates**2).sum(axis=1) + 1e-300)
        )
        margin = DETECTION_MARGIN_SIGMAS
        alarm_sigmas = math.sqrt(2 * max(thresholds.alarm + MIXTURE_PENALTY_NATS, 0))
        self._total_information = (alarm_sigmas + margin) ** 2
        # The log likelihood ratio at the true strength has mean I / 2 and variance I.
        self._rest_information, edge_information = (
            (margin + math.sqrt(margin**2 + 2 * (thresholds.corroboration + nats))) ** 2
            for nats in (0, PARAMETERS.rain_edge_nats)
        )
        self._distinct *= self._rest_information / edge_information

    def compute_weakest_squares(self, weights: Floats, *, has_edges: bool = True) -> Floats:
        """Return the squared strength found with probability 0.99, from each slot's precision.

        A source of strength a has the information a^2 sum(response^2 weight). All of it must reach
        the alarm threshold. The part that neither one mast nor the side of a shower explains must
        reach the corroboration threshold. Without `has_edges`, showers do not compete.
        """
        return _compute_weakest_squares(
            self.slots,
            self.responses,
            self._groups,
            self._distinct if has_edges else np.ones(len(self.points)),
            weights,
            self._total_information,
            self._rest_information,
        )

    def find_detectable(self, weights: Floats) -> Flags:
        return self.compute_weakest_squares(weights) <= self.target_cps**2

    def classify(self, weights: Floats) -> Classes:
        """Return each cell's class from the `weights` [2, slots] of COVERED_S and SLOW_S.

        The side of a shower delays an alarm but no exclusion, so it makes no cell blind.
        """
        squares = self.compute_weakest_squares(weights[1], has_edges=False)
        classes = (squares <= self.target_cps**2).astype(np.uint8)
        classes[self.find_detectable(weights[0])] = CellClass.COVERED
        return classes

    def compute_yard_strengths(self, rates_cps: Floats) -> Floats:
        """Return each cell's weakest strength that no obstruction's departure can pass for."""
        steps_cps: Floats = MIN_YARD_STEP_RATIO * rates_cps[self.nearest_slots]
        steps_cps /= self._nearest_responses + 1e-300
        return steps_cps

    def apply_yards(self, classes: Classes, yard_strengths_cps: Floats, is_yard: Flags) -> Classes:
        """Return `classes` with the yard margin at the slots `is_yard`. It delays only alarms."""
        is_delayed = is_yard[self.nearest_slots] & (yard_strengths_cps > self.target_cps)
        return np.where(is_delayed, np.minimum(classes, CellClass.SLOW.value), classes)

    def build_coverage(
        self, weights: Floats, classes: Classes, yard_strengths_cps: Floats, is_yard: Flags
    ) -> Coverage:
        """`weights` [slots] are those of COVERED_S, and `classes` those without the yard margin."""
        weakest_cps = np.sqrt(self.compute_weakest_squares(weights))
        is_covered = classes == CellClass.COVERED
        shape = len(self.y_m), len(self.x_m)
        return Coverage(
            self.x_m,
            self.y_m,
            self.apply_yards(classes, yard_strengths_cps, is_yard).reshape(shape),
            np.maximum(weakest_cps, is_yard[self.nearest_slots] * yard_strengths_cps).reshape(
                shape
            ),
            is_covered.reshape(shape),
            (is_covered & (yard_strengths_cps <= self.target_cps)).reshape(shape),
        )

    def find_cells(self, points: Floats) -> Indexes:
        """Return the cell that is nearest to each of `points`."""
        columns = np.abs(points[:, :1] - self.x_m).argmin(axis=1)
        rows = np.abs(points[:, 1:] - self.y_m).argmin(axis=1)
        cells: Indexes = rows * len(self.x_m) + columns
        return cells

    def lower_limits(self, marginal: Marginal, limits: Singles, shares: Floats) -> None:
        """Lower the `limits` above the target to the strength that `marginal` excludes.

        That is the a at which a s - a^2 I / 2 falls to Wald's lower threshold, log(0.001). Only
        `shares` [cells] of a source's excess are taken to reach the scores.
        """
        scores, weights, leakage, _ = marginal
        _lower_limits(
            self.slots, self.responses, scores, weights, leakage, self.target_cps, shares, limits
        )

    def measure_excesses(self, marginal: Marginal) -> Floats:
        """Return each cell's highest log likelihood ratio of a source that a container may hold."""
        scores, informations = self._project(marginal, np.arange(len(self.points)))
        strengths_cps = np.maximum(scores / informations, CONTAINED_SHARE * self.target_cps)
        nats: Floats = strengths_cps * (scores - strengths_cps * informations / 2)
        return nats

    def measure_target_nats(self, marginal: Marginal, min_sigmas: float) -> Floats:
        """Return each cell's log likelihood ratio of the target, or of `min_sigmas` if higher."""
        scores, informations = self._project(marginal, np.arange(len(self.points)))
        strengths_cps = np.maximum(self.target_cps, min_sigmas / np.sqrt(informations))
        nats: Floats = strengths_cps * (scores - strengths_cps * informations / 2)
        return nats

    def _project(self, marginal: Marginal, cells: Indexes) -> Floats:
        """Return [2, cells]: the score s and the information I of a source of strength 1."""
        return _project_cells(
            self.slots, self.responses, marginal.scores, marginal.weights, marginal.leakage, cells
        )


@compile_kernel
def predict_weights(
    rates_cps: Floats, levels_cps: Floats, drift_variance_per_s: float, rain_fraction: float
) -> Floats:
    """Return the precision [2, slots] of a step after COVERED_S and SLOW_S, in the steady state.

    Its variance is that of the counts, of the filtered level, and of the drift within the window.
    """
    efficiency = 1 - (1 - RAIN_EFFICIENCY) * min(max(rain_fraction, 0) / FULL_RAIN_FRACTION, 1)
    weights = np.empty((2, len(rates_cps)))
    for row, duration_s in enumerate((COVERED_S, SLOW_S)):
        for slot in range(len(rates_cps)):
            rate_cps, drift = rates_cps[slot], drift_variance_per_s * levels_cps[slot] ** 2
            variance = rate_cps / duration_s + math.sqrt(drift * rate_cps) + drift * duration_s / 3
            weights[row, slot] = efficiency / (variance + 1e-12)
    return weights


def compute_coverage(
    layout: RegionLayout,
    config: DetectionConfig,
    background_cps: float | Floats = 30.0,
    live: Flags | None = None,
    rain_fraction: float = 0.0,
) -> Coverage:
    """Return the coverage of the `live` slots (default: all) once the background is learned.

    A single `background_cps` is that of a nominal detector. Declared yards have their margin.
    """
    geometry = Geometry(layout, config)
    scale = geometry.efficiency if np.ndim(background_cps) == 0 else 1.0
    levels_cps = np.maximum(background_cps * scale, MIN_BACKGROUND_CPS)
    drift_variance = PARAMETERS.drift_sd_per_root_hour**2 / HOUR_S
    rates_cps = levels_cps * (1 + rain_fraction)
    weights = predict_weights(rates_cps, levels_cps, drift_variance, rain_fraction)
    weights *= geometry.active if live is None else geometry.active & live
    table = CellTable(geometry, config, compute_thresholds(layout, config))
    yard_strengths_cps = table.compute_yard_strengths(rates_cps)
    return table.build_coverage(
        weights[0], table.classify(weights), yard_strengths_cps, geometry.is_yard
    )
