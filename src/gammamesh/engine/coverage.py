"""Where a region can find a target source, and whether its readings exclude one."""

import math
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.engine.arrays import Flags, Floats, Indexes, Singles, Unsigned, compile_kernel
from gammamesh.engine.background import DRIFT_VARIANCE_PER_S
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.scanner import Measurement
from gammamesh.engine.thresholds import Thresholds, compute_thresholds
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.site import RegionLayout

COVERED_S, SLOW_S = 80, 860
TAP_COUNT = 16
MISS_NATS = math.log(1000)
"""The SPRT's lower threshold, for a miss probability of 0.001."""

DETECTION_MARGIN_SIGMAS = 2.33
"""The normal quantile of a detection probability of 0.99."""

MIXTURE_PENALTY_NATS = 3.0
"""How far the log of the mixture lies below the highest log likelihood ratio in it."""

RAIN_EFFICIENCY = 0.65
"""The fraction of a source's information that remains while the field's gains are highest."""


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
def get_rain_efficiency(activity: float) -> float:
    return 1 - (1 - RAIN_EFFICIENCY) * min(3 * activity, 1.0)


@compile_kernel
def _fill_weakest(
    slots: Unsigned, squares: Singles, weights: Singles, total: float, rest: float, out: Singles
) -> None:
    """Fill in each cell's squared weakest strength: the larger of what each of two tests needs.

    The present test needs the information `total`, and corroboration needs `rest` from the
    detectors other than the most informative one.
    """
    for cell in range(len(slots)):
        information, largest = np.float32(1e-20), np.float32(0)
        for tap in range(slots.shape[1]):
            term = squares[cell, tap] * weights[slots[cell, tap]]
            information += term
            largest = max(largest, term)
        out[cell] = max(total / float(information), rest / max(float(information - largest), 1e-20))


@compile_kernel
def _renew_evidence(
    slots: Unsigned,
    responses: Singles,
    classes: Classes,
    excesses: Floats,
    weights: Floats,
    strength_cps: float,
    firsts_s: Indexes,
    oldest_s: Indexes,
    evidence_s: Indexes,
) -> int:
    expired_count = 0
    for cell in range(len(slots)):
        limit_s = oldest_s[classes[cell]]
        for window in range(len(firsts_s)):
            if evidence_s[cell] >= limit_s or firsts_s[window] < limit_s:
                break
            ratio = 0.0
            for tap in range(slots.shape[1]):
                slot, model = slots[cell, tap], strength_cps * responses[cell, tap]
                ratio += model * (excesses[window, slot] - 0.5 * model) * weights[window, slot]
            if ratio < -MISS_NATS:
                evidence_s[cell] = firsts_s[window]
        expired_count += evidence_s[cell] < limit_s
    return expired_count


def _compute_weights(windows: Measurement) -> Floats:
    """A detector far below its background is obstructed or faulty, and excludes nothing."""
    is_plausible = windows.excess * np.abs(windows.excess) > -25 * windows.variance
    return is_plausible / windows.variance


class CellTable:
    """A region's cells, each with its nearest detectors."""

    def __init__(self, geometry: Geometry, config: DetectionConfig, thresholds: Thresholds) -> None:
        self.x_m, self.y_m = geometry.build_axes(geometry.cell_m)
        self.points = points = build_grid(self.x_m, self.y_m)
        self.count = len(points)
        slots, self._responses = geometry.compute_nearest_responses(points, TAP_COUNT)
        self._slots = slots.astype(np.uint16)
        self._squares = self._responses**2
        self._target_cps = config.target_strength_cps
        alarm_sigmas = math.sqrt(2 * max(thresholds.alarm + MIXTURE_PENALTY_NATS, 0))
        self._total_information = (alarm_sigmas + DETECTION_MARGIN_SIGMAS) ** 2
        # The log likelihood ratio at the true strength has mean I / 2 and variance I.
        margin = DETECTION_MARGIN_SIGMAS
        self._rest_information = (margin + math.sqrt(margin**2 + 2 * thresholds.corroboration)) ** 2

    def compute_weakest_squares(self, variances: Floats) -> Singles:
        """Return the squared strength found with probability 0.99, from each slot's variance."""
        out = np.empty(len(self._slots), np.float32)
        weights = (1 / variances).astype(np.float32)
        _fill_weakest(
            self._slots,
            self._squares,
            weights,
            self._total_information,
            self._rest_information,
            out,
        )
        return out

    def find_detectable(self, variances: Floats) -> Flags:
        return self.compute_weakest_squares(variances) <= self._target_cps**2

    def classify(self, covered_variances: Floats, slow_variances: Floats) -> Classes:
        """Return each cell's class from the variances of windows of COVERED_S and SLOW_S."""
        classes = self.find_detectable(slow_variances).astype(np.uint8)
        classes[self.find_detectable(covered_variances)] = CellClass.COVERED
        return classes

    def build_coverage(self, covered_variances: Floats, slow_variances: Floats) -> Coverage:
        shape = len(self.y_m), len(self.x_m)
        classes = self.classify(covered_variances, slow_variances).reshape(shape)
        weakest_cps = np.sqrt(self.compute_weakest_squares(covered_variances), dtype=np.float64)
        return Coverage(self.x_m, self.y_m, classes, weakest_cps.reshape(shape))

    def renew_evidence(
        self,
        classes: Classes,
        windows: Measurement,
        firsts_s: Indexes,
        activity: float,
        oldest_s: Indexes,
        evidence_s: Indexes,
    ) -> int:
        """Run the SPRT of the target strength against none, and return how many cells stay open.

        A cell is open while its `evidence_s` is before `oldest_s[its class]`. The first of
        `windows` that crosses the lower threshold sets `evidence_s` to its entry in `firsts_s`.
        """
        return _renew_evidence(
            self._slots,
            self._responses,
            classes,
            windows.excess,
            _compute_weights(windows),
            self._get_tested_strength_cps(activity),
            firsts_s,
            oldest_s,
            evidence_s,
        )

    def compute_ratios(self, window: Measurement, activity: float, *, is_contrast: bool) -> Floats:
        """Return each cell's log likelihood ratio of the target strength against none.

        If `is_contrast`, an excess that all of the cell's detectors share is no evidence.
        """
        weights = _compute_weights(window)[self._slots]
        models = self._get_tested_strength_cps(activity) * self._responses
        if is_contrast:
            totals = (models * weights).sum(axis=1) / (weights.sum(axis=1) + 1e-30)
            models = models - totals[:, None]
        ratios: Floats = (models * (window.excess[self._slots] - models / 2) * weights).sum(axis=1)
        return ratios

    def _get_tested_strength_cps(self, activity: float) -> float:
        """In rain, the field takes part of a source's excess out of the windows."""
        return self._target_cps * math.sqrt(get_rain_efficiency(activity))


def predict_dry_variance(duration_s: int, level_cps: Floats) -> Floats:
    """Return the variance of a window's mean excess, with the filter in its steady state."""
    level_variance = np.sqrt(DRIFT_VARIANCE_PER_S * level_cps**3)
    drift_variance = DRIFT_VARIANCE_PER_S * duration_s / 3 * level_cps**2
    return level_cps / duration_s + level_variance + drift_variance


def compute_coverage(
    layout: RegionLayout,
    config: DetectionConfig,
    background_cps: float | Floats = 30.0,
    live: Flags | None = None,
    rain_fraction: float = 0.0,
) -> Coverage:
    """Return the coverage of the `live` slots (default: all) once the background is learned."""
    geometry = Geometry(layout, config)
    level_cps = np.full(geometry.slot_count, np.maximum(background_cps, 0.1) * (1 + rain_fraction))
    efficiency = get_rain_efficiency(float(rain_fraction))
    is_usable = geometry.active if live is None else geometry.active & live
    covered_variances, slow_variances = (
        np.where(is_usable, predict_dry_variance(duration_s, level_cps) / efficiency, 1e30)
        for duration_s in (COVERED_S, SLOW_S)
    )
    table = CellTable(geometry, config, compute_thresholds(layout, config))
    return table.build_coverage(covered_variances, slow_variances)
