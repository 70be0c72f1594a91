"""The verifier's tests that compare the newest counts with the rates at an earlier dry time."""

import numpy as np

from gammamesh.engine import baselines, smoother
from gammamesh.engine.arrays import Flags, Indexes, Singles
from gammamesh.engine.changes import ChangeKind
from gammamesh.engine.contrast import Contrast, Marginal
from gammamesh.engine.coverage import NO_LIMIT_CPS, CellTable
from gammamesh.engine.excesses import OPEN_NATS, update_excesses
from gammamesh.engine.field import FieldModel
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import Fit, History
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state import Baseline, EngineState
from gammamesh.engine.unverified import (
    HIDING_VARIANCE_RATIO,
    compute_shares,
    find_accepted,
    list_high_slots,
)

OBSTRUCTED_SIGMAS, OBSTRUCTED_VARIANCE_RATIO = 3.0, 100.0
"""A detector this far below its baseline gets this many times its squared drop as a variance."""

MEASURED_FRACTION = 0.75
"""Of the window: the readings that a cell's nearest detector needs to end an excess."""

EXCESS_PERIOD_S = 128
"""Between the tests for an excess while `clear` stands."""


class BaselineTests:
    """`has_open_excess`: in the newest test, in rain, an unverified cell reached OPEN_NATS."""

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
        self._excess_due_s = 0
        self.has_open_excess = False

    def test_excesses(self, fit: Fit, is_tested: Flags, *, is_excluded: bool) -> None:
        """Test for an excess since a shower or an open onset, before and during each `clear`."""
        state, table, memory = self._state, self._cells, self._state.site_memory
        if not (is_excluded or memory.excess_items):
            self._excess_due_s = 0
            return
        if fit.end_s < self._excess_due_s:
            return
        self._excess_due_s, self.has_open_excess = fit.end_s + EXCESS_PERIOD_S, False
        count = int(state.edges_s[1:].searchsorted(fit.end_s - PARAMETERS.slow_deadline_s))
        is_open = (state.limits[:count] > table.target_cps) & is_tested
        wet_s = fit.edges_s[:-1][fit.weathers[1:, smoother.PEAK] > PARAMETERS.dry_field]
        onsets_s = [*wet_s[:1].tolist(), *state.edges_s[:count][is_open.any(axis=1)][:1].tolist()]
        onsets_s += [baseline.time_s for baseline in state.baselines]
        onsets_s += [item.since_s for item in memory.excess_items]
        first = fit.find_bin(fit.end_s - baselines.MIN_WINDOW_S)
        found = filter(None, (baselines.find_baseline(state, fit, s) for s in onsets_s))
        by_time = {item.time_s: item for item in found if item.time_s <= fit.edges_s[first]}
        if not by_time:
            return
        marginals = (self._marginalize_baseline(fit, item, first) for item in by_time.values())
        nats, times_s = np.array(list(map(table.measure_excesses, marginals))), np.array([*by_time])
        acceptances = state.acceptances.values()
        nats[find_accepted(self._geometry, acceptances, table.points, times_s[:, None])] = -np.inf
        nats[:, ~table.is_land] = -np.inf
        is_unverified = is_open.sum(axis=0) > 0
        is_unverified[self._find_open_cells()] = True
        if fit.get_wetness() > baselines.MAX_WETNESS:
            self.has_open_excess = bool((nats[:, is_unverified] > OPEN_NATS).any())
        exposures_s = fit.sums[1, first:].sum(axis=0)
        memory.excess_items = update_excesses(
            self._geometry,
            memory.excess_items,
            table.points,
            nats.max(axis=0),
            times_s[nats.argmax(axis=0)],
            is_unverified,
            exposures_s[table.nearest_slots] > MEASURED_FRACTION * baselines.MIN_WINDOW_S,
        )

    def keep_baselines(self, fit: Fit, count: int) -> None:
        """Store the baselines that are still needed once `count` bins of `fit` are committed."""
        state = self._state
        needed = [
            baselines.find_baseline(state, fit, item.since_s)
            for item in state.site_memory.excess_items
        ]
        baselines.keep_baselines(state, fit, count)
        by_time = {item.time_s: item for item in filter(None, needed + state.baselines)}
        state.baselines = [by_time[s] for s in sorted(by_time) if s < fit.edges_s[count]]

    def lower_limits(self, fit: Fit, is_tested: Flags) -> None:
        """Lower the limits of old onsets, if any of the cells `is_tested` has them open."""
        state, target_cps = self._state, self._cells.target_cps
        if (first := baselines.find_window(fit)) is None:
            return
        count = int(state.edges_s.searchsorted(fit.edges_s[first], "right")) - 1
        is_open = (state.limits[:count] > target_cps) & is_tested
        indexes = np.flatnonzero(is_open.any(axis=1))
        if len(indexes) and (
            baseline := baselines.find_baseline(state, fit, int(state.edges_s[indexes[0]]))
        ):
            limits = self._compute_limits(fit, baseline, first)
            state.limits[indexes] = np.minimum(state.limits[indexes], limits)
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
        self._retract_changes(fit, baseline, first)
        limits = np.full(len(self._cells.points), NO_LIMIT_CPS, np.float32)
        shares = compute_shares(
            self._geometry,
            self._cells,
            list_high_slots(
                self._state, (baseline.time_s - PARAMETERS.history_s, int(fit.edges_s[first]))
            ),
        )
        self._cells.lower_limits(self._marginalize_baseline(fit, baseline, first), limits, shares)
        return limits

    def _marginalize_baseline(self, fit: Fit, baseline: Baseline, first: int) -> Marginal:
        comparison = baselines.compare_baseline(self._state.changes, fit, baseline, first)
        steps, variances = comparison.steps, comparison.variances + comparison.change_variances
        # An obstructed detector excludes nothing, even if no change has been accepted for it.
        is_obstructed = steps < -OBSTRUCTED_SIGMAS * np.sqrt(variances)
        weights = 1 / (variances + is_obstructed * OBSTRUCTED_VARIANCE_RATIO * steps**2)
        contrast = Contrast.from_steps(self._field, steps, weights, comparison.responses)
        return contrast.marginalize_roughest()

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

    def _find_open_cells(self) -> Indexes:
        points = np.array([(cell.x_m, cell.y_m) for cell in self._state.open_cells])
        return self._cells.find_cells(points.reshape(-1, 2))
