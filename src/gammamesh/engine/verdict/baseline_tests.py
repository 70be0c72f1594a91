"""Verifies old onsets by comparing the newest counts with the rates at an earlier dry time."""

import numpy as np

from gammamesh.engine.arrays import Flags, Singles
from gammamesh.engine.background import baselines
from gammamesh.engine.background.changes import ChangeKind
from gammamesh.engine.background.field import FieldModel
from gammamesh.engine.background.history import Fit, History
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import Baseline, EngineState
from gammamesh.engine.verdict.coverage import CONTAINED_SHARE, NO_LIMIT_CPS, CellTable
from gammamesh.engine.verdict.unverified import (
    HIDING_VARIANCE_RATIO,
    compute_shares,
    list_high_slots,
)


class BaselineTests:
    def __init__(
        self,
        geometry: Geometry,
        field: FieldModel,
        cells: CellTable,
        state: EngineState,
        history: History,
    ) -> None:
        self._geometry = geometry
        self._field = field
        self._cells = cells
        self._state = state
        self._history = history

    def keep_baselines(self, fit: Fit, count: int) -> None:
        """Store the baselines that are still needed once `count` bins of `fit` are committed."""
        state = self._state
        onsets_s = [item.since_s for item in state.site_memory.excess_items]
        onsets_s += [item.suspicion.onset[0] for item in state.incidents if item.suspicion]
        needed = [baselines.find_baseline(state, fit, onset_s) for onset_s in onsets_s]
        baselines.keep_baselines(state, fit, count)
        by_time = {item.time_s: item for item in filter(None, needed + state.baselines)}
        state.baselines = [by_time[s] for s in sorted(by_time) if s < fit.edges_s[count]]

    def lower_limits(self, fit: Fit, is_tested: Flags) -> None:
        """Lower the limits of old onsets, if any of the cells `is_tested` has them open."""
        state, target_cps = self._state, self._cells.target_cps
        first = baselines.find_best_window(fit)
        # Only a window that follows an unexplained rise can verify the onsets around it.
        rises = state.changes.keys() - baselines.omit_unexplained_rises(state.changes).keys()
        if any(state.changes[key].start[1] > fit.edges_s[first] for key in rises):
            first = max(first, fit.find_bin(fit.end_s - baselines.MIN_WINDOW_S))
        count = int(state.edges_s.searchsorted(fit.edges_s[first], "right")) - 1
        is_open = (state.limits[:count] > target_cps) & is_tested
        indexes = np.flatnonzero(is_open.any(axis=1))
        # The oldest baseline applies to all onsets, and the newest has drifted least.
        found = (
            baselines.find_baseline(state, fit, int(state.edges_s[index]), baselines.MAX_WETNESS)
            for index in (*indexes[:1], *indexes[-1:])
        )
        for baseline in {item.time_s: item for item in found if item}.values():
            later = indexes[state.edges_s[indexes] >= baseline.time_s]
            limits = self._compute_limits(fit, baseline, first)
            state.limits[later] = np.minimum(state.limits[later], limits)
        if not state.open_cells:
            return
        times_s = [baseline.time_s for baseline in state.baselines]
        numbers = np.searchsorted(times_s, [cell.onset_s for cell in state.open_cells], "right") - 1
        cells = self._cells.find_cells(
            np.array([(cell.x_m, cell.y_m) for cell in state.open_cells])
        )
        for number in np.unique(numbers[numbers >= 0]).tolist():
            limits = self._compute_limits(fit, state.baselines[number], first)
            for row in np.flatnonzero(numbers == number).tolist():
                cell = state.open_cells[row]
                cell.limit_cps = min(cell.limit_cps, float(limits[cells[row]]))
        state.open_cells = [cell for cell in state.open_cells if cell.limit_cps > target_cps]

    def _compute_limits(self, fit: Fit, baseline: Baseline, first: int) -> Singles:
        """Return each cell's limit for a source that arrived between `baseline` and bin `first`."""
        is_dry = fit.get_peak_wetness(first) <= baselines.MAX_WETNESS
        if is_dry:
            self._retract_changes(fit, baseline, first)
        limits = np.full(len(self._cells.points), NO_LIMIT_CPS, np.float32)
        shares = compute_shares(
            self._geometry,
            self._cells,
            list_high_slots(
                self._state, (baseline.time_s - PARAMETERS.history_s, int(fit.edges_s[first]))
            ),
        )
        if not is_dry:  # the errors of rain hide the excess that a container leaves
            shares = shares.clip(max=CONTAINED_SHARE)
        self._cells.lower_limits(
            self._compare(fit, baseline, first).marginalize(self._field), limits, shares
        )
        return limits

    def _compare(self, fit: Fit, baseline: Baseline, first: int) -> baselines.Comparison:
        """Compare without the unexplained rises, if no obstruction may still stand under one.

        A rise hides no source, so an exclusion that ascribes all of it to a source is valid.
        """
        changes = self._state.changes
        others = baselines.omit_unexplained_rises(changes)
        comparison = baselines.compare_baseline(others, fit, baseline, first)
        is_low = comparison.find_obstructed()
        max_variance = HIDING_VARIANCE_RATIO * self._cells.target_cps**2
        kept = {
            key: change
            for key, change in changes.items()
            if key in others or (change.variance[is_low] > max_variance).any()
        }
        if len(kept) == len(others):
            return comparison
        return baselines.compare_baseline(kept, fit, baseline, first)

    def _retract_changes(self, fit: Fit, baseline: Baseline, first: int) -> None:
        """End the obstructions and disturbances since `baseline` that the counts no longer show."""
        changes, first_s = self._state.changes, int(fit.edges_s[first])
        harmless = {
            key: change
            for key, change in changes.items()
            if change.kind is not ChangeKind.SOURCE
            and change.end is None
            and baseline.time_s <= change.start[0]
            and change.start[1] < first_s
        }
        if not harmless:
            return
        others = {key: change for key, change in changes.items() if key not in harmless}
        comparison = baselines.compare_baseline(others, fit, baseline, first)
        squares = comparison.steps**2 / comparison.variances
        max_variance = HIDING_VARIANCE_RATIO * self._cells.target_cps**2
        is_measured = comparison.variances + comparison.change_variances < max_variance
        for change in harmless.values():
            center = int(change.variance.argmax())
            highest = squares[change.variance > max_variance].max(initial=squares[center])
            if is_measured[center] and highest < 2 * PARAMETERS.exclusion_nats:
                change.end = first_s - 1, first_s
                self._history.reopen(change.end)
