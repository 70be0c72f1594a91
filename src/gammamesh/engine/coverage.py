"""Where a region can find a target source, and the upper limit that its counts set in each cell."""

import math
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.engine.arrays import Flags, Floats, Indexes, Singles, compile_kernel
from gammamesh.engine.contrast import Marginal
from gammamesh.engine.field import build_edges
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.thresholds import Thresholds, compute_thresholds
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.site import RegionLayout

COVERED_S, SLOW_S = 80, 860
TAP_COUNT = 16
EXCLUSION_NATS = PARAMETERS.exclusion_nats
DETECTION_MARGIN_SIGMAS = 2.33
"""The normal quantile of a detection probability of 0.99."""

MIXTURE_PENALTY_NATS = 3.0
"""How far the log of the mixture lies below the highest log likelihood ratio in it."""

RAIN_EFFICIENCY = 0.65
"""The fraction of a source's information that remains once the field must be fitted too."""

LAND_REACH = 1.5
"""In spacings. Cells farther from every detector may be water."""


class CellClass(IntEnum):
    BLIND = 0
    SLOW = 1
    COVERED = 2


Classes = NDArray[np.uint8]


class Coverage(NamedTuple):
    """Cells [len(y_m), len(x_m)]. The weakest strength is that found in 90 s at the desk."""

    x_m: Floats
    y_m: Floats
    classes: Classes
    weakest_strength_cps: Floats


@compile_kernel
def _compute_weakest_squares(
    slots: Indexes,
    responses: Floats,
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
def _lower_limits(
    slots: Indexes,
    responses: Floats,
    scores: Floats,
    weights: Floats,
    leakage: Floats,
    target_cps: float,
    limits: Singles,
) -> None:
    hidden = np.empty(leakage.shape[1])
    for cell in range(len(slots)):
        if limits[cell] <= target_cps:
            continue
        score = information = 0.0
        for mode in range(len(hidden)):
            hidden[mode] = 0.0
        for tap in range(slots.shape[1]):
            slot, response = np.uint64(slots[cell, tap]), responses[cell, tap]
            score += response * scores[slot]
            information += response * response * weights[slot]
            for mode in range(len(hidden)):
                hidden[mode] += response * leakage[slot, mode]
        for mode in range(len(hidden)):
            information -= hidden[mode] * hidden[mode]
        if information > 1e-12:
            limit = (
                score + math.sqrt(score * score + 2 * EXCLUSION_NATS * information)
            ) / information
            limits[cell] = min(limits[cell], limit)


class CellTable:
    """A region's cells, each with its most responsive detectors."""

    def __init__(self, geometry: Geometry, config: DetectionConfig, thresholds: Thresholds) -> None:
        self.x_m, self.y_m = geometry.build_axes(geometry.cell_m)
        self.points = build_grid(self.x_m, self.y_m)
        self.slots, self.responses = geometry.compute_nearest_responses(self.points, TAP_COUNT)
        squares_m2 = geometry.compute_squared_distances_m2(self.points)
        self.is_land = (
            squares_m2[:, geometry.active] < (LAND_REACH * geometry.spacing_m) ** 2
        ).any(axis=1)
        self._groups = geometry.groups
        self.target_cps = config.target_strength_cps
        templates, edges = (
            geometry.compute_responses(self.points) * geometry.active,
            build_edges(geometry),
        )
        edges *= np.count_nonzero(edges, axis=1, keepdims=True) < min(geometry.active.sum() / 5, 10)
        explained = (templates @ edges.T) ** 2 / ((edges**2).sum(axis=1) + 1e-30)
        self._distinct = 1 + 1e-6 - explained.max(axis=1) / ((templates**2).sum(axis=1) + 1e-300)
        margin = DETECTION_MARGIN_SIGMAS
        alarm_sigmas = math.sqrt(2 * max(thresholds.alarm + MIXTURE_PENALTY_NATS, 0))
        self._total_information = (alarm_sigmas + margin) ** 2
        # The log likelihood ratio at the true strength has mean I / 2 and variance I.
        self._rest_information, edge_information = (
            (margin + math.sqrt(margin**2 + 2 * (thresholds.corroboration + nats))) ** 2
            for nats in (0, PARAMETERS.rain_edge_nats)
        )
        self._distinct *= self._rest_information / edge_information

    def compute_weakest_squares(self, weights: Floats) -> Floats:
        """Return the squared strength found with probability 0.99, from each slot's precision.

        A source of strength a has the information a^2 sum(response^2 weight). All of it must reach
        the alarm threshold. The part that neither one mast nor the side of a shower explains must
        reach the corroboration threshold.
        """
        return _compute_weakest_squares(
            self.slots,
            self.responses,
            self._groups,
            self._distinct,
            weights,
            self._total_information,
            self._rest_information,
        )

    def find_detectable(self, weights: Floats) -> Flags:
        return self.compute_weakest_squares(weights) <= self.target_cps**2

    def classify(self, weights: Floats) -> Classes:
        """Return each cell's class from the `weights` [2, slots] of COVERED_S and SLOW_S."""
        classes = self.find_detectable(weights[1]).astype(np.uint8)
        classes[self.find_detectable(weights[0])] = CellClass.COVERED
        return classes

    def build_coverage(self, weights: Floats) -> Coverage:
        shape = len(self.y_m), len(self.x_m)
        weakest_cps = np.sqrt(self.compute_weakest_squares(weights[0])).reshape(shape)
        return Coverage(self.x_m, self.y_m, self.classify(weights).reshape(shape), weakest_cps)

    def lower_limits(self, marginal: Marginal, limits: Singles, share: float) -> None:
        """Lower the `limits` above the target to the strength that `marginal` excludes.

        That is the a at which a s - a^2 I / 2 falls to Wald's lower threshold, log(0.001). Only
        `share` of a source's excess is taken to reach the scores.
        """
        scores, weights, leakage = (
            share * marginal.scores,
            share**2 * marginal.weights,
            share * marginal.leakage,
        )
        _lower_limits(self.slots, self.responses, scores, weights, leakage, self.target_cps, limits)


def predict_weights(
    rates_cps: Floats, levels_cps: Floats, drift_variance_per_s: float, rain_fraction: float
) -> Floats:
    """Return the precision [2, slots] of a step after COVERED_S and SLOW_S, in the steady state.

    Its variance is that of the counts, of the filtered level, and of the drift within the window.
    """
    durations_s = np.array([[COVERED_S], [SLOW_S]])
    drift = drift_variance_per_s * levels_cps**2
    variances = rates_cps / durations_s + np.sqrt(drift * rates_cps) + drift * durations_s / 3
    efficiency = 1 - (1 - RAIN_EFFICIENCY) * min(max(rain_fraction, 0) / 0.2, 1)
    weights: Floats = efficiency / (variances + 1e-12)
    return weights


def compute_coverage(
    layout: RegionLayout,
    config: DetectionConfig,
    background_cps: float | Floats = 30.0,
    live: Flags | None = None,
    rain_fraction: float = 0.0,
) -> Coverage:
    """Return the coverage of the `live` slots (default: all) once the background is learned.

    A single `background_cps` is that of a nominal detector.
    """
    geometry = Geometry(layout, config)
    scale = geometry.efficiency if np.ndim(background_cps) == 0 else 1.0
    levels_cps = np.maximum(background_cps * scale, 0.1)
    drift_variance = PARAMETERS.drift_sd_per_root_hour**2 / 3600
    weights = predict_weights(
        levels_cps * (1 + rain_fraction), levels_cps, drift_variance, rain_fraction
    )
    weights *= geometry.active if live is None else geometry.active & live
    return CellTable(geometry, config, compute_thresholds(layout, config)).build_coverage(weights)
