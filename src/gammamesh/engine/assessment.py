"""Assesses a region's coverage from its live detectors, and runs the absent test."""

from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Counts, Flags, Floats, Indexes, Singles, compile_kernel
from gammamesh.engine.background import SETTLE_S, get_drift_variance
from gammamesh.engine.coverage import (
    COVERED_S,
    SLOW_S,
    CellClass,
    CellTable,
    Classes,
    Coverage,
    get_rain_efficiency,
    predict_dry_variance,
)
from gammamesh.engine.history import (
    ACTIVITY,
    BLOCK_COUNT,
    BLOCK_S,
    DISPERSION,
    EXPOSURE,
    FLOOR,
    HISTORY_S,
    LEARNED,
    LEVEL,
    P_LL,
    P_RR,
    RAIN,
    SLOPE,
    USABLE,
)
from gammamesh.engine.scanner import Learner

SILENCE_S = 16
"""A detector without a reading for this long is silent."""

MAX_PERIOD_S = 32
COVERED_VALIDITY_S, SLOW_VALIDITY_S = 180, 900
WINDOW_LENGTHS_S = np.array([40, 72, 112, 144]), np.array([240, 450, SLOW_S])
"""Of the absent test. The second set is measured only if the first leaves a slow cell."""

REFERENCE_AGE_S = 300
"""The absent test's background is at least this old, so it holds nothing of a recent source."""

MAX_LOST_FRACTION = 0.2
MIN_RAIN_FRACTION, MIN_KEPT_FRACTION = 0.02, 0.3
RECLASSIFY_RATIO = 1.06
"""Cells are classified again when a detector's variance has changed by this factor."""

SILENT, UNUSABLE, USED = range(3)
_COVERED_VARIANCE, _SLOW_VARIANCE, _DELIVERY, _STATUS = range(4)


class Assessment(NamedTuple):
    """`is_excluded` means that every covered and slow cell has crossed the lower threshold."""

    covered_fraction: float = 0.0
    slow_fraction: float = 0.0
    blind_fraction: float = 1.0
    is_half_silent: bool = False
    is_coverage_lost: bool = False
    is_excluded: bool = False


@compile_kernel
def _survey_slots(
    counts: Counts, blocks: Singles, scalars: Singles, cursors: Indexes, time_s: int, out: Floats
) -> None:
    """Fill `out` [4, slots]: the variances of the next COVERED_S and SLOW_S, delivery and status.

    Delivery is the share of the last minutes' readings, relative to the best detector's.
    """
    floor_s, newest = cursors[FLOOR] * BLOCK_S, time_s // BLOCK_S
    deliveries, statuses = out[_DELIVERY], out[_STATUS]
    for slot in range(len(statuses)):
        deliveries[slot], statuses[slot] = 1, UNUSABLE if time_s < floor_s + BLOCK_S else SILENT
    for second in range(max(time_s + 1 - SILENCE_S, floor_s), time_s + 1):
        row = counts[second % HISTORY_S]
        for slot in range(len(row)):
            statuses[slot] = max(statuses[slot], np.float64(row[slot] >= 0))
    for number in range(max(newest - 17, cursors[FLOOR]), newest - 1):
        exposures = blocks[number % BLOCK_COUNT, EXPOSURE]
        for slot in range(len(exposures)):
            deliveries[slot] += exposures[slot]
    best = 1.0
    for delivery in deliveries:
        best = max(best, delivery)
    rows, state = blocks[cursors[LEARNED] % BLOCK_COUNT], scalars[cursors[LEARNED] % BLOCK_COUNT]
    drift, efficiency = get_drift_variance(state[ACTIVITY]), get_rain_efficiency(state[ACTIVITY])
    for slot in range(len(statuses)):
        level = rows[LEVEL, slot]
        deliveries[slot] /= best
        out[_COVERED_VARIANCE, slot] = out[_SLOW_VARIANCE, slot] = 1e30
        if statuses[slot] * level * blocks[newest % BLOCK_COUNT, USABLE, slot] > 0:
            statuses[slot] = USED
            rise = rows[SLOPE, slot] * (COVERED_S / BLOCK_S / 2)
            fixed = rows[P_LL, slot] + rows[P_RR, slot] * rise * rise
            counting = state[DISPERSION] * level / deliveries[slot]
            for row_index, duration_s in enumerate((COVERED_S, SLOW_S)):
                variance = counting / duration_s + fixed + drift * duration_s / 3 * level * level
                out[row_index, slot] = variance / efficiency


class Assessor:
    """`classes` holds each cell's CellClass as of the last assessment."""

    def __init__(self, learner: Learner, cells: CellTable) -> None:
        self._learner = learner
        self._cells = cells
        self._classified_variances = np.zeros(learner.geometry.slot_count)
        self._coverage = Assessment()
        self._live_count = 0
        self._assessed_s = 0
        self._own_weights = learner.geometry.own.astype(np.float32)
        self._dry_plan: tuple[int, Flags] | None = None
        self._evidence_s = np.full(cells.count, -SLOW_VALIDITY_S, np.int64)
        self.classes: Classes = np.zeros(cells.count, np.uint8)

    def find_silent_slots(self, time_s: int) -> Flags:
        is_silent: Flags = self._learner.geometry.own & (self._survey(time_s)[_STATUS] == SILENT)
        return is_silent

    def build_coverage(self, time_s: int) -> Coverage:
        return self._cells.build_coverage(*self._survey(time_s)[:_DELIVERY])

    def is_stale(self, time_s: int) -> bool:
        """Return whether many detectors have fallen silent since the last assessment."""
        history = self._learner.history
        if time_s < history.floor_s + 2 * BLOCK_S:
            return False
        exposures = history.get_block((time_s - SETTLE_S) // BLOCK_S - 1)[EXPOSURE]
        return bool(np.count_nonzero(exposures) < 0.85 * self._live_count)

    def forget_evidence(self) -> None:
        self._evidence_s[:] = -SLOW_VALIDITY_S

    def assess(self, time_s: int) -> Assessment:
        if time_s - self._assessed_s > 2 * MAX_PERIOD_S:
            self.forget_evidence()
        self._assessed_s = time_s
        survey = self._survey(time_s)
        self._live_count = int(np.count_nonzero(survey[_STATUS]))
        ratios = self._classified_variances / survey[_COVERED_VARIANCE]
        changed_count = np.count_nonzero(
            (ratios > RECLASSIFY_RATIO) | (ratios < 1 / RECLASSIFY_RATIO)
        )
        if changed_count > 0.1 * len(ratios) or ratios.max() > 1.5 or ratios.min() < 1 / 1.5:
            self._classified_variances = survey[_COVERED_VARIANCE]
            self._coverage = self._classify(survey, time_s)
        own = self._learner.geometry.own
        if 2 * np.count_nonzero(own & (survey[_STATUS] == SILENT)) >= np.count_nonzero(own):
            self.forget_evidence()
            return self._coverage._replace(is_half_silent=True)
        is_excluded = not self._coverage.is_coverage_lost and self._test_absence(time_s)
        return self._coverage._replace(is_excluded=is_excluded)

    def _survey(self, time_s: int) -> Floats:
        learner = self._learner
        survey = np.empty((4, learner.geometry.slot_count))
        _survey_slots(*learner.rings, time_s, survey)
        survey[:_DELIVERY, ~learner.geometry.active] = 1e30
        return survey

    def _classify(self, survey: Floats, time_s: int) -> Assessment:
        """Classify the cells, and compare them with the plan: all own detectors and no halo."""
        self.classes = classes = self._cells.classify(*survey[:_DELIVERY])
        blind, slow, covered = (np.bincount(classes, minlength=3) / len(classes)).tolist()
        dry_classes = classes[self._get_dry_plan(time_s)]
        is_lost = blind == 1 or not dry_classes.all()
        history = self._learner.history
        if history.get_scalars(history.learned_block)[RAIN] < MIN_RAIN_FRACTION:
            # Without rain, only an uncertain background slows this many cells.
            kept_count = np.count_nonzero(dry_classes == CellClass.COVERED)
            is_lost |= bool(kept_count < MIN_KEPT_FRACTION * len(dry_classes))
        own, variances = self._learner.geometry.own, survey[_COVERED_VARIANCE]
        is_used = survey[_STATUS] == USED
        is_degraded = own & ~(is_used & (survey[_DELIVERY] > 0.6))
        if not is_lost and np.count_nonzero(is_degraded) > 0.02 * np.count_nonzero(own):
            # Rain slows every cell without any being lost, so this plan has the present weather.
            planned_variances = np.where(is_degraded, np.median(variances[is_used]), variances)
            planned = classes[self._cells.find_detectable(np.where(own, planned_variances, 1e30))]
            is_lost = np.count_nonzero(planned != CellClass.COVERED) > MAX_LOST_FRACTION * len(
                planned
            )
        return Assessment(covered, slow, blind, is_coverage_lost=bool(is_lost))

    def _get_dry_plan(self, time_s: int) -> Flags:
        """Return the cells that the own detectors cover in dry weather, once fully calibrated."""
        if self._dry_plan is None or abs(time_s - self._dry_plan[0]) > 3600:
            history, own = self._learner.history, self._learner.geometry.own
            levels_cps = history.get_block(history.learned_block)[LEVEL].astype(np.float64)
            levels_cps[levels_cps == 0] = max(levels_cps.mean(), 1.0)
            dispersion = float(history.get_scalars(history.learned_block)[DISPERSION])
            variances = dispersion * predict_dry_variance(COVERED_S, levels_cps)
            self._dry_plan = time_s, self._cells.find_detectable(np.where(own, variances, 1e30))
        return self._dry_plan[1]

    def _find_return_s(self, first_s: int, time_s: int) -> int | None:
        """Return when the own detectors came back from their last outage since `first_s`, if any.

        Readings from before it say nothing about a source that arrived meanwhile.
        """
        history = self._learner.history
        last_block = time_s // BLOCK_S - 2
        indexes = history.list_ring_indexes(first_s, last_block * BLOCK_S)
        totals = history.blocks[indexes, EXPOSURE] @ self._own_weights
        is_out = totals < 0.5 * max(totals.max(initial=0), 1)
        ends = np.flatnonzero(is_out[1:] & is_out[:-1])
        return (last_block - len(totals) + int(ends[-1]) + 3) * BLOCK_S if len(ends) else None

    def _test_absence(self, time_s: int) -> bool:
        """Renew the evidence of the cells in which it would expire before the next assessment."""
        learner = self._learner
        next_s = time_s + MAX_PERIOD_S
        oldest_s = np.array([-(2**62), next_s - SLOW_VALIDITY_S, next_s - COVERED_VALIDITY_S])
        activity = learner.get_activity(max(time_s - 144, learner.history.floor_s), time_s)
        for lengths_s in WINDOW_LENGTHS_S:
            return_s = self._find_return_s(time_s - int(lengths_s[-1]), time_s)
            if return_s is not None:
                self._evidence_s[self._evidence_s < return_s] = -SLOW_VALIDITY_S
            firsts_s = learner.list_onsets(lengths_s, time_s, return_s or 0)
            windows = learner.measure(
                firsts_s, time_s, is_net=True, reference_s=time_s - REFERENCE_AGE_S
            )
            if not self._cells.renew_evidence(
                self.classes, windows, firsts_s, activity, oldest_s, self._evidence_s
            ):
                return True
            if len(firsts_s) < len(lengths_s):
                break
        return False
