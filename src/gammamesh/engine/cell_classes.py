"""Each cell's class now: from the detectors that are live, the weather, and what is verified."""

import numpy as np

from gammamesh.engine import smoother
from gammamesh.engine.arrays import Flags
from gammamesh.engine.coverage import CellClass, CellTable, Coverage, predict_weights
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import Fit, History
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.readings import PAGE_S
from gammamesh.engine.state import EngineState
from gammamesh.model.status import DetectorFault

MAX_LOST_FRACTION = 0.2
RECLASSIFY_RATIO = 1.06
SILENCE_S = 18
MARGINAL_RATIO = 0.55
"""A slow cell is marginal unless a dry quarter of an hour finds this fraction of the target."""

_COVERED, _SLOW, _PLANNED, _DRY_SLOW, _ROW_COUNT = range(5)
_DEADLINES_S = np.array([np.inf, PARAMETERS.slow_deadline_s, PARAMETERS.covered_deadline_s])


class CellClasses:
    """`predicted` holds the classes that the detectors' precision gives.

    Over a shower or a gap, drift can leave a marginal cell too little information ever to verify
    an onset. It is then blind, by the definition of that class. Every other cell that is not blind
    `is_required` for `clear`. `silent` marks the own slots without a recent reading.
    """

    def __init__(
        self, geometry: Geometry, cells: CellTable, state: EngineState, history: History
    ) -> None:
        self._geometry = geometry
        self._cells = cells
        self._state = state
        self._history = history
        self._weights = np.zeros((_ROW_COUNT, geometry.slot_count))
        self._is_planned = self._is_firm = self.is_required = np.zeros(len(cells.points), bool)
        self.predicted = self._classes = np.zeros(len(cells.points), np.uint8)
        self.deadlines_s = _DEADLINES_S[self.predicted]
        self.silent = np.zeros(geometry.slot_count, bool)
        self.is_half_silent, self.is_lost, self.lost_cell = False, True, 0

    def update(self, fit: Fit) -> None:
        geometry, state, cells, end_s = self._geometry, self._state, self._cells, fit.end_s
        raw = self._history.store.read(end_s - SILENCE_S + 1, end_s, end_s)
        is_live = (raw.max(axis=0) >= 0) | (end_s - SILENCE_S < state.raw_first_s)
        self.silent = geometry.own & ~is_live
        self.is_half_silent = bool(2 * self.silent.sum() >= geometry.own.sum())
        first = fit.find_bin(end_s - 2 * PAGE_S)
        delivery = fit.sums[1, first:].sum(axis=0) / (end_s - fit.edges_s[first])
        levels_cps = fit.states[-1, smoother.REFERENCE]
        is_usable = (levels_cps > 0) & geometry.active
        is_counted = is_usable.copy()  # a detector that reads high may be beside a source
        for slot, quarantine in state.quarantines.items():
            is_usable[slot] &= quarantine.end_s < end_s
            is_counted[slot] = is_usable[slot] or quarantine.fault is DetectorFault.HIGH
        # A pause of half a minute takes little from a quarter of an hour.
        is_missing = (~is_live & (delivery < 0.4)) | (self.silent.sum() > 4) & ~is_live
        shares = np.array(
            [
                is_live * np.minimum(delivery / 0.8, 1),
                ~is_missing * np.minimum(delivery / 0.4 + is_live / 2, 1),
            ]
        )
        rates_cps, _, backgrounds_cps, _ = fit.dispersion * fit.predict_rates()
        if not levels_cps.all():  # the plan counts on a detector that has never worked, too
            typical_cps = max(np.median(levels_cps / geometry.efficiency), 1) * geometry.efficiency
            backgrounds_cps = np.where(levels_cps > 0, backgrounds_cps, typical_cps)
            levels_cps = np.where(levels_cps > 0, levels_cps, typical_cps)
        drift, wetness = float(fit.variances[0]), fit.get_wetness()
        weights = np.vstack(
            [
                predict_weights(rates_cps, levels_cps, drift, wetness) * shares * is_usable,
                predict_weights(backgrounds_cps, levels_cps, drift, wetness)[0] * geometry.own,
                predict_weights(fit.dispersion * levels_cps, levels_cps, drift, 0)[1]
                * is_counted
                * ~is_missing,
            ]
        )
        if (np.abs(weights - self._weights) > (RECLASSIFY_RATIO - 1) * self._weights).any():
            self._weights = weights
            self.predicted = cells.classify(weights[: _SLOW + 1])
            self.deadlines_s = _DEADLINES_S[self.predicted]
            self._is_planned = cells.find_detectable(weights[_PLANNED])
            self._is_firm = cells.find_detectable(MARGINAL_RATIO**2 * weights[_DRY_SLOW])

    def demote(self, is_unverified: Flags, is_marginal: Flags) -> None:
        """Class the marginal slow cells among `is_unverified` as blind, and judge what is left.

        `is_marginal` adds to the cells that are marginal by their detectors.
        """
        is_covered = self._is_planned | (self.predicted == CellClass.COVERED)
        is_firm = is_covered | (self._is_firm & ~(is_marginal & is_unverified))
        self.is_required = is_firm & (self.predicted != CellClass.BLIND)
        self._classes = classes = self.predicted * (self.is_required | ~is_unverified)
        is_blind, is_land = classes == CellClass.BLIND, self._cells.is_land
        is_lost = self._is_planned & (classes != CellClass.COVERED)
        self.lost_cell = int((2 * is_lost + (is_blind & is_land)).argmax())
        self.is_lost = bool(
            (self._is_planned & is_blind).any()
            or is_lost.sum() > MAX_LOST_FRACTION * self._is_planned.sum()
            or 2 * (is_blind & is_land).sum() >= is_land.sum()
        )

    def get_fractions(self) -> list[float]:
        """Return the share of the cells in each class, in the order of `CellClass`."""
        return [
            count / len(self._classes) for count in np.bincount(self._classes, minlength=3).tolist()
        ]

    def build_coverage(self) -> Coverage:
        coverage = self._cells.build_coverage(self._weights[: _SLOW + 1])
        return coverage._replace(classes=self._classes.reshape(coverage.classes.shape))
