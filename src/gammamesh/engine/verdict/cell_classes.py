"""Each cell's class now: from the detectors that are live, the weather, and what is verified."""

import math

import numpy as np
from numpy.typing import NDArray

from gammamesh.engine.arrays import NEVER_S, Counts, Flags, Floats, Indexes, Singles, compile_kernel
from gammamesh.engine.background import smoother
from gammamesh.engine.background.history import Fit, History
from gammamesh.engine.background.readings import MAX_SILENT_COUNT, join_pages
from gammamesh.engine.detection.yards import Yards
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.verdict.coverage import (
    DETECTION_MARGIN_SIGMAS,
    MAX_EXCLUDED_SHARE,
    CellClass,
    CellTable,
    Coverage,
    find_open_classes,
    predict_weights,
)
from gammamesh.model.decision import Cause
from gammamesh.model.status import DetectorFault

MAX_LOST_FRACTION = 0.2
"""[spec] Of the planned area, which the region's own detectors cover."""

MIN_USUAL_FRACTION = 0.5
"""[spec] Of the area that all detectors cover, those of the halo included."""

RECLASSIFY_RATIO = 1.06
"""The cells are classed again once a detector's precision has changed by this factor."""

SILENCE_S = 18
"""[tuned] A detector without a reading for this long is silent."""

MAX_PAUSE_S, PAUSE_WINDOW_S = 100, 480
"""A detector whose neighbors all report may miss a minute's row and stay live, and its delivery is
measured over PAUSE_WINDOW_S. An onset in such a pause must still be excluded by its deadline."""

MIN_STALL_CPS, MIN_CHANGE_SHARE = 2.0, 0.5
"""A counter of this level, whose count changed this often, is stalled after SILENCE_S of one count.

Chance gives that about once in 10^10 s. A counter that reports once a minute changes less often.
"""

PAUSE_NEIGHBOR_COUNT = 4
DELIVERY_WINDOW_S = 64
FULL_DELIVERY = 0.8, 0.4
"""[tuned] The fractions of its readings from which a detector counts in full as covered, slow."""

MARGINAL_RATIO = 0.55
"""A slow cell is marginal unless a dry quarter of an hour finds this fraction of the target."""

EXCLUSION_SIGMAS = max(
    DETECTION_MARGIN_SIGMAS + math.sqrt(DETECTION_MARGIN_SIGMAS**2 + 2 * PARAMETERS.exclusion_nats),
    DETECTION_MARGIN_SIGMAS / MAX_EXCLUDED_SHARE,
)
"""[spec] A target source of this many standard deviations is excluded with probability 0.99."""

_COVERED, _SLOW, _PLANNED, _USUAL, _DRY_COVERED, _DRY_SLOW, _ROW_COUNT = range(7)
_DEADLINES_S = np.array([np.inf, PARAMETERS.slow_deadline_s, PARAMETERS.covered_deadline_s])


@compile_kernel
def _compute_shares(delivery: Floats, is_live: Flags, is_outage: bool) -> tuple[Floats, Flags]:
    shares, is_missing = np.empty((_SLOW + 1, len(delivery))), np.empty(len(delivery), np.bool_)
    for slot in range(len(delivery)):
        is_live_slot, share = is_live[slot], delivery[slot] / FULL_DELIVERY[_SLOW]
        is_missing[slot] = not is_live_slot and (is_outage or share < 1)
        shares[_COVERED, slot] = min(delivery[slot] / FULL_DELIVERY[_COVERED], 1) * is_live_slot
        # A detector that has returned is expected to stay.
        shares[_SLOW, slot] = 0 if is_missing[slot] else min(share + is_live_slot / 2, 1)
    return shares, is_missing


@compile_kernel
def _measure_runs(
    counts: Counts, first_row: int, timeouts_s: Indexes, is_varying: Flags
) -> tuple[int, Counts, Counts]:
    """Return the first row from `first_row` on in which a slot times out, or else the row count.

    A run is the seconds in which a count, or its absence, is the same. An absence times out after
    `timeouts_s` [slots], and a count after SILENCE_S if its slot `is_varying`. Also return the
    length of each slot's last run, and the number of its runs, up to that row.
    """
    runs_s, run_counts = np.zeros(len(is_varying), np.int32), np.ones(len(is_varying), np.int32)
    for row in range(len(counts)):
        previous, due_count = max(row - 1, 0), 0
        for slot in range(len(runs_s)):
            is_same = counts[row, slot] == counts[previous, slot]
            runs_s[slot] = runs_s[slot] + 1 if is_same else 1
            run_counts[slot] += not is_same
        for slot in range(len(runs_s) if row >= first_row else 0):
            is_absent, run_s = counts[row, slot] < 0, runs_s[slot]
            due_count += is_absent & (run_s >= timeouts_s[slot])
            due_count += (not is_absent) & is_varying[slot] & (run_s >= SILENCE_S)
        if due_count:
            return row, runs_s, run_counts
    return len(counts), runs_s, run_counts


@compile_kernel
def _scale_weights(
    current: Floats,
    usual: Floats,
    dry: Floats,
    shares: Floats,
    is_usable: Flags,
    is_counted: Flags,
    is_missing: Flags,
    is_own: Flags,
    is_active: Flags,
) -> Floats:
    """Return the weights [_ROW_COUNT, slots], from three results of `predict_weights`."""
    weights = np.empty((_ROW_COUNT, len(is_usable)))
    for slot in range(len(is_usable)):
        for row in (_COVERED, _SLOW):
            weights[row, slot] = current[row, slot] * shares[row, slot] * is_usable[slot]
        weights[_PLANNED, slot] = usual[_COVERED, slot] * is_own[slot]
        weights[_USUAL, slot] = usual[_COVERED, slot] * is_active[slot]
        is_available = is_counted[slot] and not is_missing[slot]
        weights[_DRY_COVERED, slot] = dry[_COVERED, slot] * is_available
        weights[_DRY_SLOW, slot] = dry[_SLOW, slot] * is_available
    return weights


@compile_kernel
def _has_changed(weights: Floats, earlier: Floats) -> bool:
    changed_count = 0
    for row in range(len(weights)):
        for slot in range(weights.shape[1]):
            change = abs(weights[row, slot] - earlier[row, slot])
            changed_count += change > (RECLASSIFY_RATIO - 1) * earlier[row, slot]
    return changed_count > 0


class CellClasses:
    """`predicted` holds the classes that the detectors' precision gives.

    Over a shower or a gap, drift can leave a marginal cell too little information ever to verify
    an onset. It is then blind, by the definition of that class. Every other cell that is not blind
    `is_required` for `clear`. A cell `is_observed` unless it is blind both now and in dry weather.
    `silent` marks the own slots without a recent reading.

    A planned cell that loses the detector that would corroborate an alarm stays slow, and required,
    while the others can still exclude a source. One that arrives there prevents that exclusion.

    The yard margin shows in the fractions and the map. It slows alarms but no exclusion, so it
    neither extends a cell's deadline nor counts as lost coverage.
    """

    def __init__(
        self, geometry: Geometry, cells: CellTable, state: EngineState, history: History
    ) -> None:
        self._geometry = geometry
        self._cells = cells
        self._state = state
        self._history = history
        self._weights = np.zeros((_ROW_COUNT, geometry.slot_count))
        self._is_planned = self._has_margin = self.is_required = np.zeros(len(cells.points), bool)
        self._is_dry_covered = self.is_observed = np.zeros(len(cells.points), bool)
        self._usual_count, self._is_undemoted = 0, False
        self._yards = Yards(geometry, state)
        self._is_yard = geometry.is_yard
        self._yard_strengths_cps = np.zeros(len(cells.points))
        self.predicted = self._classes = np.zeros(len(cells.points), np.uint8)
        self.deadlines_s = _DEADLINES_S[self.predicted]
        self.silent = np.zeros(geometry.slot_count, bool)
        self._timeouts_s = np.full(geometry.slot_count, NEVER_S)
        self._is_varying = self._is_stalled = np.zeros(geometry.slot_count, bool)
        self._demotion = np.zeros((2, len(cells.points)), bool)
        self.is_half_silent, self.is_lost, self.lost_cell = False, True, 0

    def update(self, fit: Fit) -> None:
        geometry, state, cells, end_s = self._geometry, self._state, self._cells, fit.end_s
        shares, is_missing = self._measure_delivery(fit)
        levels_cps = fit.states[-1, smoother.REFERENCE]
        is_usable = (levels_cps > 0) & geometry.active
        self._find_stalled_slots(geometry.own & (levels_cps >= MIN_STALL_CPS), end_s)
        is_usable &= ~self._is_stalled
        is_counted = is_usable.copy()  # a detector that reads high may be beside a source
        for slot, quarantine in state.quarantines.items():
            is_usable[slot] &= quarantine.end_s < end_s
            is_counted[slot] = is_usable[slot] or quarantine.fault is DetectorFault.HIGH
        predictions = fit.dispersion * fit.predict_rates()
        rates_cps, backgrounds_cps = predictions[0], predictions[2]
        if np.count_nonzero(levels_cps) < len(levels_cps):  # the plan counts on those too
            typical_cps = max(np.median(levels_cps / geometry.efficiency), 1) * geometry.efficiency
            backgrounds_cps = np.where(levels_cps > 0, backgrounds_cps, typical_cps)
            levels_cps = np.where(levels_cps > 0, levels_cps, typical_cps)
        drift, wetness = float(fit.variances[0]), fit.get_wetness()
        weights = _scale_weights(
            predict_weights(rates_cps, levels_cps, drift, wetness),
            predict_weights(backgrounds_cps, levels_cps, drift, wetness),
            predict_weights(fit.dispersion * levels_cps, levels_cps, drift, 0.0),
            shares,
            is_usable,
            is_counted,
            is_missing,
            geometry.own,
            geometry.active,
        )
        self._is_yard = self._yards.find_slots()
        if _has_changed(weights, self._weights):
            self._weights, self._is_undemoted = weights, False
            self.predicted = cells.classify(weights[: _SLOW + 1])
            self._is_planned = cells.find_detectable(weights[_PLANNED])
            lost = np.flatnonzero(self._is_planned & (self.predicted == CellClass.BLIND))
            informations = (cells.responses[lost] ** 2 * weights[_SLOW, cells.slots[lost]]).sum(
                axis=1
            )
            is_excludable = cells.target_cps**2 * informations >= EXCLUSION_SIGMAS**2
            self.predicted[lost[is_excludable]] = CellClass.SLOW
            self.deadlines_s = _DEADLINES_S[self.predicted]
            self._yard_strengths_cps = cells.compute_yard_strengths(
                backgrounds_cps / fit.dispersion
            )
            self._usual_count = int(cells.find_detectable(weights[_USUAL]).sum())
            self._has_margin = cells.find_detectable(MARGINAL_RATIO**2 * weights[_DRY_SLOW])
            dry_classes = cells.classify(weights[_DRY_COVERED:])
            self._is_dry_covered = dry_classes == CellClass.COVERED
            self.is_observed = (self.predicted | dry_classes) != CellClass.BLIND

    def _measure_delivery(self, fit: Fit) -> tuple[Floats, Flags]:
        """Return the share [2, slots] that counts as covered and as slow, and the missing slots."""
        geometry, end_s = self._geometry, fit.end_s

        def find_live(window_s: int) -> Flags:
            if end_s - window_s < self._state.raw_first_s:
                return np.ones(geometry.slot_count, bool)
            return self._history.store.find_read_slots(end_s - window_s, end_s)

        is_live, delivery = find_live(SILENCE_S), fit.measure_read_shares(DELIVERY_WINDOW_S)
        self.silent = geometry.own & ~is_live
        silent_count = int(np.count_nonzero(self.silent))
        self.is_half_silent = 2 * silent_count >= int(np.count_nonzero(geometry.own))
        is_lossy = geometry.active & (~is_live | (delivery < FULL_DELIVERY[_COVERED]))
        if np.count_nonzero(is_lossy):
            neighbors = geometry.nearest_slots[:, : PAUSE_NEIGHBOR_COUNT + 1]
            is_other = geometry.groups[neighbors] != geometry.groups[:, None]
            is_paused = is_lossy & ~(is_lossy[neighbors] & is_other).any(axis=1)
            is_paused &= find_live(MAX_PAUSE_S)
            delivery = np.maximum(delivery, is_paused * fit.measure_read_shares(PAUSE_WINDOW_S))
            is_live |= is_paused
        timeouts_s = np.where(self.silent, MAX_PAUSE_S, SILENCE_S)
        self._timeouts_s = np.where(geometry.own & is_live, timeouts_s, NEVER_S)
        return _compute_shares(delivery, is_live, silent_count > MAX_SILENT_COUNT)

    def _read_counts(self, first_s: int, end_s: int) -> Counts:
        """Return the raw counts from MAX_PAUSE_S before `first_s` on."""
        origin_s = min(max(first_s - MAX_PAUSE_S, self._state.raw_first_s), first_s)
        pages, slot_count = self._history.store.pages, self._geometry.slot_count
        return join_pages(pages.get, origin_s, end_s, end_s, slot_count)

    def _find_stalled_slots(self, is_tested: Flags, end_s: int) -> None:
        """A dead tube reads 0, and a hung counter repeats itself, until a page quarantines it."""
        counts = self._read_counts(end_s - 1, end_s)
        _, runs_s, run_counts = _measure_runs(counts, len(counts), self._timeouts_s, is_tested)
        earlier_s = np.maximum(len(counts) - runs_s, SILENCE_S)
        is_varying = is_tested & (run_counts > MIN_CHANGE_SHARE * earlier_s)
        self._is_stalled = is_varying & (counts[-1] >= 0) & (runs_s >= SILENCE_S)
        self._is_varying = is_varying & ~self._is_stalled

    def find_timeout_s(self, first_s: int, end_s: int) -> int:
        """Return the first second from `first_s` on that outdates the classes, else `end_s`.

        In that second, an own detector that `update` counted on becomes silent or stalled.
        """
        if first_s >= end_s:
            return end_s
        counts = self._read_counts(first_s, end_s)
        first_row = len(counts) - (end_s - first_s)
        row = _measure_runs(counts, first_row, self._timeouts_s, self._is_varying)[0]
        return first_s + row - first_row

    def get_timeout_cause(self) -> Cause:
        return Cause.DETECTOR if self._is_stalled.sum() > self.silent.sum() else Cause.OUTAGE

    def revise(self, fit: Fit) -> None:
        """Class the cells again within a page, whose unverified cells are those of `demote`."""
        self.update(fit)
        self.demote(*self._demotion)

    def find_open_deadlines(self, limits: Singles) -> Floats:
        """Return [2, bins]: the earliest deadline of an open cell, and of an untested one."""
        return _DEADLINES_S.take(find_open_classes(limits, self.predicted, self._cells.target_cps))

    def demote_none(self) -> None:
        """Judge the classes while no cell is unverified."""
        if not self._is_undemoted:
            self.demote(*np.zeros((2, len(self.predicted)), bool))
            self._is_undemoted = True

    def demote(self, is_unverified: Flags, is_marginal: Flags) -> None:
        """Class the marginal slow cells among `is_unverified` as blind, and judge what is left.

        `is_marginal` adds to the cells that are marginal by their detectors. It does not apply to
        a cell that they cover in dry weather.
        """
        self._demotion = np.array([is_unverified, is_marginal])
        is_covered, self._is_undemoted = self.predicted == CellClass.COVERED.value, False
        has_margin = self._is_dry_covered | (self._has_margin & ~(is_marginal & is_unverified))
        self.is_required = (is_covered | self._is_planned | has_margin) & (self.predicted > 0)
        self._classes = self.predicted * (self.is_required | ~is_unverified)
        is_blind, is_land, count = self._classes == 0, self._cells.is_land, np.count_nonzero
        is_lost, is_blind_land = self._is_planned & ~is_covered, is_blind & is_land
        self.is_lost = bool(
            count(self._is_planned & is_blind)
            or count(is_lost) > MAX_LOST_FRACTION * count(self._is_planned)
            or count(is_covered) < MIN_USUAL_FRACTION * self._usual_count
            or 2 * count(is_blind_land) >= count(is_land)
        )
        if self.is_lost:
            self.lost_cell = int((2 * is_lost + is_blind_land).argmax())

    def _get_reported_classes(self) -> NDArray[np.uint8]:
        """A cell stays blind while a source that arrived in its blind time may still be there."""
        is_untested = self._state.untested_cells
        return self._classes if is_untested is None else self._classes * ~is_untested

    def get_fractions(self) -> list[float]:
        """Return the share of the cells in each class, in the order of `CellClass`."""
        classes = self._get_reported_classes()
        if self._is_yard.any():
            classes = self._cells.apply_yards(classes, self._yard_strengths_cps, self._is_yard)
        return [
            count / len(classes)
            for count in np.bincount(classes, minlength=len(CellClass)).tolist()
        ]

    def build_coverage(self) -> Coverage:
        return self._cells.build_coverage(
            self._weights[_COVERED],
            self._get_reported_classes(),
            self._yard_strengths_cps,
            self._is_yard,
        )
