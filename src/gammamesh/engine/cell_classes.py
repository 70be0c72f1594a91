"""Each cell's class now: from the detectors that are live, the weather, and what is verified."""

import math

import numpy as np

from gammamesh.engine import smoother
from gammamesh.engine.arrays import Flags, Floats
from gammamesh.engine.coverage import (
    DETECTION_MARGIN_SIGMAS,
    MAX_EXCLUDED_SHARE,
    CellClass,
    CellTable,
    Coverage,
    predict_weights,
)
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import Fit, History
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state import EngineState
from gammamesh.engine.yards import Yards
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

PAUSE_NEIGHBOR_COUNT = 4
DELIVERY_WINDOW_S = 64
FULL_DELIVERY = np.array([[0.8], [0.4]])
"""[tuned] The fractions of its readings from which a detector counts in full as covered, slow."""

MAX_SILENT_COUNT = 4
"""More silent detectors than this are an outage, which is not expected to end within a minute."""

MARGINAL_RATIO = 0.55
"""A slow cell is marginal unless a dry quarter of an hour finds this fraction of the target."""

EXCLUSION_SIGMAS = max(
    DETECTION_MARGIN_SIGMAS + math.sqrt(DETECTION_MARGIN_SIGMAS**2 + 2 * PARAMETERS.exclusion_nats),
    DETECTION_MARGIN_SIGMAS / MAX_EXCLUDED_SHARE,
)
"""[spec] A target source of this many standard deviations is excluded with probability 0.99."""

_COVERED, _SLOW, _PLANNED, _USUAL, _DRY_SLOW, _ROW_COUNT = range(6)
_DEADLINES_S = np.array([np.inf, PARAMETERS.slow_deadline_s, PARAMETERS.covered_deadline_s])


class CellClasses:
    """`predicted` holds the classes that the detectors' precision gives.

    Over a shower or a gap, drift can leave a marginal cell too little information ever to verify
    an onset. It is then blind, by the definition of that class. Every other cell that is not blind
    `is_required` for `clear`. `silent` marks the own slots without a recent reading.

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
        self._usual_count = 0
        self._yards = Yards(geometry, state)
        self._is_yard = geometry.is_yard
        self._yard_strengths_cps = np.zeros(len(cells.points))
        self.predicted = self._classes = np.zeros(len(cells.points), np.uint8)
        self.deadlines_s = _DEADLINES_S[self.predicted]
        self.silent = np.zeros(geometry.slot_count, bool)
        self.is_half_silent, self.is_lost, self.lost_cell = False, True, 0

    def update(self, fit: Fit) -> None:
        geometry, state, cells, end_s = self._geometry, self._state, self._cells, fit.end_s
        shares, is_missing = self._measure_delivery(fit)
        levels_cps = fit.states[-1, smoother.REFERENCE]
        is_usable = (levels_cps > 0) & geometry.active
        is_counted = is_usable.copy()  # a detector that reads high may be beside a source
        for slot, quarantine in state.quarantines.items():
            is_usable[slot] &= quarantine.end_s < end_s
            is_counted[slot] = is_usable[slot] or quarantine.fault is DetectorFault.HIGH
        rates_cps, _, backgrounds_cps, _ = fit.dispersion * fit.predict_rates()
        if not levels_cps.all():  # the plan counts on a detector that has never worked, too
            typical_cps = max(np.median(levels_cps / geometry.efficiency), 1) * geometry.efficiency
            backgrounds_cps = np.where(levels_cps > 0, backgrounds_cps, typical_cps)
            levels_cps = np.where(levels_cps > 0, levels_cps, typical_cps)
        drift, wetness = float(fit.variances[0]), fit.get_wetness()
        usual_weights = predict_weights(backgrounds_cps, levels_cps, drift, wetness)[0]
        weights = np.vstack(
            [
                predict_weights(rates_cps, levels_cps, drift, wetness) * shares * is_usable,
                usual_weights * geometry.own,
                usual_weights * geometry.active,
                predict_weights(fit.dispersion * levels_cps, levels_cps, drift, 0)[1]
                * is_counted
                * ~is_missing,
            ]
        )
        self._is_yard = self._yards.find_slots()
        if (np.abs(weights - self._weights) > (RECLASSIFY_RATIO - 1) * self._weights).any():
            self._weights = weights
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

    def _measure_delivery(self, fit: Fit) -> tuple[Floats, Flags]:
        """Return the share [2, slots] that counts as covered and as slow, and the missing slots."""
        geometry, end_s = self._geometry, fit.end_s

        def find_live(window_s: int) -> Flags:
            raw = self._history.store.read(end_s - window_s + 1, end_s, end_s)
            is_live: Flags = (raw.max(axis=0) >= 0) | (end_s - window_s < self._state.raw_first_s)
            return is_live

        def measure_fractions(window_s: int) -> Floats:
            first = fit.find_bin(end_s - window_s)
            fractions: Floats = fit.sums[1, first:].sum(axis=0) / (end_s - fit.edges_s[first])
            return fractions

        is_live, delivery = find_live(SILENCE_S), measure_fractions(DELIVERY_WINDOW_S)
        self.silent = geometry.own & ~is_live
        self.is_half_silent = bool(2 * self.silent.sum() >= geometry.own.sum())
        is_lossy = geometry.active & (~is_live | (delivery < FULL_DELIVERY[_COVERED]))
        if is_lossy.any():
            neighbors = geometry.nearest_slots[:, : PAUSE_NEIGHBOR_COUNT + 1]
            is_other = geometry.groups[neighbors] != geometry.groups[:, None]
            is_paused = is_lossy & ~(is_lossy[neighbors] & is_other).any(axis=1)
            is_paused &= find_live(MAX_PAUSE_S)
            delivery = np.maximum(delivery, is_paused * measure_fractions(PAUSE_WINDOW_S))
            is_live |= is_paused
        is_outage = self.silent.sum() > MAX_SILENT_COUNT
        is_missing = ~is_live & (is_outage | (delivery < FULL_DELIVERY[_SLOW]))
        shares = delivery / FULL_DELIVERY
        shares[_SLOW] += is_live / 2  # a detector that has returned is expected to stay
        return np.minimum(shares, 1) * (is_live, ~is_missing), is_missing

    def demote(self, is_unverified: Flags, is_marginal: Flags) -> None:
        """Class the marginal slow cells among `is_unverified` as blind, and judge what is left.

        `is_marginal` adds to the cells that are marginal by their detectors.
        """
        is_covered = self.predicted == CellClass.COVERED.value
        has_margin = self._has_margin & ~(is_marginal & is_unverified)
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

    def get_fractions(self) -> list[float]:
        """Return the share of the cells in each class, in the order of `CellClass`."""
        classes = self._classes
        if self._is_yard.any():
            classes = self._cells.apply_yards(classes, self._yard_strengths_cps, self._is_yard)
        return [
            count / len(classes)
            for count in np.bincount(classes, minlength=len(CellClass)).tolist()
        ]

    def build_coverage(self) -> Coverage:
        return self._cells.build_coverage(
            self._weights[_COVERED], self._classes, self._yard_strengths_cps, self._is_yard
        )
