"""Assesses a region's coverage from its live detectors, and runs the absent test."""

from typing import NamedTuple

import numpy as np

from gammamesh.detection.arrays import Flags, Floats
from gammamesh.detection.coverage import (
    COVERED_S,
    RAIN_EFFICIENCY,
    SLOW_S,
    CellClass,
    CellTable,
    Coverage,
    predict_variance,
)
from gammamesh.detection.history import (
    ACTIVITY,
    BLOCK_S,
    DISPERSION,
    EXPOSURE,
    LEVEL,
    P_LL,
    P_RR,
    SLOPE,
    USABLE,
)
from gammamesh.detection.scanner import Learner

SILENCE_S = 16
"""A detector without a reading for this long, rounded up to whole blocks, is silent."""

MAX_PERIOD_S = 32
# Each window, plus MAX_PERIOD_S until the next test, is within the 180 s or 15 minutes allowed.
WINDOW_LENGTHS_S = np.array([48, 88, 144, 320, SLOW_S])
COVERED_WINDOW_COUNT = 3
REFERENCE_AGE_S = 300
"""The absent test's background is at least this old, so it holds nothing of a recent source."""

MAX_LOST_FRACTION = 0.2


class Assessment(NamedTuple):
    """`is_excluded` means that every covered and slow cell has crossed the lower threshold."""

    covered_fraction: float = 0.0
    slow_fraction: float = 0.0
    blind_fraction: float = 1.0
    is_half_silent: bool = False
    is_coverage_lost: bool = False
    is_excluded: bool = False


class Assessor:
    def __init__(self, learner: Learner, cells: CellTable) -> None:
        self._learner = learner
        self._cells = cells

    def find_live_slots(self, time_s: int) -> Flags:
        history = self._learner.history
        if time_s < history.floor_s + SILENCE_S // 2:
            return self._learner.geometry.active
        counts = history.get_counts(max(time_s - SILENCE_S + 1, history.floor_s), time_s)
        live: Flags = counts.max(axis=0) >= 0
        return live

    def build_coverage(self, time_s: int) -> Coverage:
        return self._cells.build_coverage(*self._predict_variances(time_s)[:2])

    def assess(self, time_s: int) -> Assessment:
        own = self._learner.geometry.own
        covered_variances, slow_variances, planned_variances, is_degraded = self._predict_variances(
            time_s
        )
        classes = self._cells.classify(covered_variances, slow_variances)
        blind, slow, covered = (np.bincount(classes, minlength=3) / len(classes)).tolist()
        is_half_silent = 2 * np.count_nonzero(own & ~self.find_live_slots(time_s)) >= own.sum()
        is_lost = blind == 1
        if is_degraded:
            planned_classes = classes[self._cells.find_detectable(planned_variances)]
            lost_count = np.count_nonzero(planned_classes != CellClass.COVERED)
            is_lost |= lost_count > MAX_LOST_FRACTION * len(planned_classes)
            is_lost |= not planned_classes.all()
        is_excluded = not (is_half_silent or is_lost) and self._test_absence(time_s, classes)
        return Assessment(covered, slow, blind, bool(is_half_silent), bool(is_lost), is_excluded)

    def _predict_variances(self, time_s: int) -> tuple[Floats, Floats, Floats, bool]:
        """Return each slot's variance over COVERED_S, over SLOW_S, and over COVERED_S as planned.

        The plan has all own detectors, and no halo, in the present weather. The last value is
        whether any own detector delivers less than planned.
        """
        history, geometry = self._learner.history, self._learner.geometry
        rows = history.get_block(history.learned_block).astype(np.float64)
        scalars = history.get_scalars(history.learned_block)
        level_cps, is_learned = rows[LEVEL], rows[LEVEL] > 0
        if not is_learned.all():
            level_cps = np.where(is_learned, level_cps, max(level_cps.max(), 1.0))
        indexes = history.list_ring_indexes(time_s - 8 * BLOCK_S, time_s - 2 * BLOCK_S)
        exposures = history.blocks[indexes, EXPOSURE].sum(axis=0) + 1
        delivery = exposures / exposures.max()
        is_usable = is_learned & self.find_live_slots(time_s) & geometry.active
        is_usable &= history.get_block(time_s // BLOCK_S)[USABLE] > 0
        level_variance = rows[P_LL] + rows[P_RR] * (rows[SLOPE] * (COVERED_S / BLOCK_S / 2)) ** 2
        count_variance = scalars[DISPERSION] * level_cps
        efficiency = 1 - (1 - RAIN_EFFICIENCY) * min(3 * float(scalars[ACTIVITY]), 1)
        covered, slow = (
            predict_variance(duration_s, count_variance / delivery, level_cps, level_variance)
            / np.where(is_usable, efficiency, 1e-30)
            for duration_s in (COVERED_S, SLOW_S)
        )
        is_degraded = geometry.own & ~(is_usable & (delivery > 0.8))
        planned = np.where(geometry.own, covered, 1e30)
        if is_degraded.any():
            typical_variance = np.median(level_variance[is_usable]) if is_usable.any() else 0.0
            ideal = predict_variance(COVERED_S, count_variance, level_cps, typical_variance)
            planned = np.where(is_degraded, ideal / efficiency, planned)
        return covered, slow, planned, bool(is_degraded.any())

    def _test_absence(self, time_s: int, classes: np.ndarray) -> bool:
        learner = self._learner
        activity = learner.get_activity(max(time_s - 144, learner.history.floor_s), time_s)
        efficiency = 1 - 0.25 * min(3 * activity, 1)
        for window_count in (COVERED_WINDOW_COUNT, len(WINDOW_LENGTHS_S)):
            firsts_s = learner.list_onsets(WINDOW_LENGTHS_S[:window_count], time_s)
            reference_s = time_s - REFERENCE_AGE_S
            windows = learner.measure(firsts_s, time_s, is_net=True, reference_s=reference_s)
            order = np.arange(len(firsts_s))
            order[:COVERED_WINDOW_COUNT] = order[:COVERED_WINDOW_COUNT][::-1].copy()
            covered_count = min(COVERED_WINDOW_COUNT, len(firsts_s))
            if not self._cells.count_unexcluded(
                classes, windows.excess[order], windows.variance[order], covered_count, efficiency
            ):
                return True
            if len(firsts_s) < window_count:
                break
        return False
