"""The verifier's tests that compare the newest counts with the rates at an earlier dry time."""

import math

import numpy as np

from gammamesh.engine import baselines, smoother
from gammamesh.engine.arrays import Flags, Indexes, Point, Singles, Span
from gammamesh.engine.cell_classes import CellClasses
from gammamesh.engine.changes import ChangeKind
from gammamesh.engine.contrast import Contrast, Marginal
from gammamesh.engine.coverage import NO_LIMIT_CPS, CellTable
from gammamesh.engine.excesses import LOWER_NATS, OPEN_NATS, add_excesses
from gammamesh.engine.field import FieldModel
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import Fit, History
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state import Baseline, EngineState
from gammamesh.engine.unverified import (
    HIDING_VARIANCE_RATIO,
    ITEM_REACH,
    build_item,
    compute_shares,
    find_accepted,
    list_high_slots,
)
from gammamesh.model.decision import Cause, UnverifiedItem

OBSTRUCTED_SIGMAS, OBSTRUCTED_VARIANCE_RATIO = 3.0, 100.0
"""A detector this far below its baseline gets this many times its squared drop as a variance."""

MEASURED_FRACTION = 0.75
"""Of the window: the readings that a cell's nearest detector needs to end an excess."""

LOCATION_ERROR = 0.65
"""[spec] In spacings: how far a source may be from the position of its excess or suspicion."""

EXCESS_PERIOD_S = 128
"""Between the tests for an excess while `clear` stands."""


def _find_obstructed(comparison: baselines.Comparison) -> Flags:
    variances = comparison.variances + comparison.change_variances
    return comparison.steps < -OBSTRUCTED_SIGMAS * np.sqrt(variances)


class BaselineTests:
    """`has_open_excess`: in the newest test, in rain, an unverified cell reached OPEN_NATS.

    A cell that is open only by a little needs just LOWER_NATS, because a source may be why.
    """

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
        self._was_excluded = self.has_open_excess = False

    def test_excesses(self, fit: Fit, classes: CellClasses, *, is_excluded: bool) -> None:
        """Begin and end excesses: in dry weather, and in rain before and during each `clear`."""
        memory = self._state.site_memory
        is_new_clear, self._was_excluded = is_excluded and not self._was_excluded, is_excluded
        is_needed = is_excluded or memory.excess_items or fit.get_wetness() <= baselines.MAX_WETNESS
        if is_new_clear or (is_needed and fit.end_s >= self._excess_due_s):
            self._excess_due_s, self.has_open_excess = fit.end_s + EXCESS_PERIOD_S, False
            memory.excess_items = [
                item
                for item in memory.excess_items
                if self.shows_excess(fit, (item.x_m, item.y_m), (item.since_s, item.since_s))
                or not self._is_measured(fit, item)
            ]
            self._test_cells(fit, classes)
        self._test_ended_sources(fit)

    def _test_cells(self, fit: Fit, classes: CellClasses) -> None:
        """Begin an excess at each peak above the baseline of a shower or of an open onset."""
        state, table, memory = self._state, self._cells, self._state.site_memory
        count = int(state.edges_s[1:].searchsorted(fit.end_s - PARAMETERS.slow_deadline_s))
        is_open = (state.limits[:count] > table.target_cps) & (classes.predicted > 0)
        first = fit.find_bin(fit.end_s - baselines.MIN_WINDOW_S)
        by_time = self._find_fresh_baselines(fit, state.edges_s[:count][is_open.any(axis=1)], first)
        if not by_time:
            return
        marginals = (
            self._marginalize(baselines.compare_baseline(state.changes, fit, item, first))
            for item in by_time.values()
        )
        nats, times_s = np.array(list(map(table.measure_excesses, marginals))), np.array([*by_time])
        acceptances = state.acceptances.values()
        nats[find_accepted(self._geometry, acceptances, table.points, times_s[:, None])] = -np.inf
        nats[:, ~table.is_land] = -np.inf
        is_unverified = is_open.sum(axis=0) > 0
        is_unverified[self._find_open_cells()] = True
        if fit.get_wetness() > baselines.MAX_WETNESS:
            max_nats = np.where(classes.find_waived(), LOWER_NATS, OPEN_NATS)
            self.has_open_excess = bool((nats > max_nats)[:, is_unverified].any())
        memory.excess_items = add_excesses(
            self._geometry,
            memory.excess_items,
            table.points,
            nats.max(axis=0),
            times_s[nats.argmax(axis=0)],
            is_unverified,
        )

    def shows_excess(self, fit: Fit, point: Point, onset: Span) -> bool:
        """Return whether the counts since `onset` favor a source at `point` over the baseline.

        A disturbance that may itself be that source explains nothing.
        """
        state, points = self._state, np.array([point])
        baseline = baselines.find_baseline(state, fit, onset[0])
        if (
            baseline is None
            or find_accepted(self._geometry, state.acceptances.values(), points, onset[0])[0]
        ):
            return False
        first = max(baselines.find_best_window(fit), int(fit.edges_s.searchsorted(onset[1])))
        changes = baselines.omit_unexplained_rises(state.changes)
        comparison = baselines.compare_baseline(
            changes, fit, baseline, min(first, len(fit.outputs) - 1)
        )
        nats = self._cells.measure_excesses(self._marginalize(comparison))
        distances_m = np.hypot(*(self._cells.points - point).T)
        reach_m = max(LOCATION_ERROR * self._geometry.spacing_m, distances_m.min())
        return bool(nats[distances_m <= reach_m].max() > LOWER_NATS)

    def _test_ended_sources(self, fit: Fit) -> None:
        """Begin an excess wherever a source has ended, but the newest counts still favor one."""
        geometry, items = self._geometry, self._state.site_memory.excess_items
        radius_m = ITEM_REACH * geometry.spacing_m
        for change in self._state.changes.values():
            if (
                change.kind is ChangeKind.SOURCE
                and change.end is not None
                and change.end != change.start
                and geometry.get_distance_outside_m(change.point) <= 0
                and all(math.dist(change.point, (item.x_m, item.y_m)) > radius_m for item in items)
                # The later half of the time since, because the end may be dated too early.
                and self.shows_excess(
                    fit, change.point, (change.end[0], (change.end[1] + fit.end_s) // 2)
                )
            ):
                items.append(
                    build_item(change.point, radius_m, change.end[0], Cause.POSSIBLE_SOURCE)
                )

    def _is_measured(self, fit: Fit, item: UnverifiedItem) -> bool:
        cell = self._cells.find_cells(np.array([(item.x_m, item.y_m)]))[0]
        first = fit.find_bin(fit.end_s - baselines.MIN_WINDOW_S)
        exposure_s = fit.sums[1, first:, self._cells.nearest_slots[cell]].sum()
        return bool(exposure_s > MEASURED_FRACTION * baselines.MIN_WINDOW_S)

    def _find_fresh_baselines(self, fit: Fit, open_s: Indexes, first: int) -> dict[int, Baseline]:
        """Return by time the baselines of rain and of the open onsets `open_s`, before bin `first`.

        After `history_s` of dry counts a comparison gains only drift, so it begins no excess.
        """
        state = self._state
        wet_s = fit.edges_s[:-1][fit.weathers[1:, smoother.PEAK] > PARAMETERS.dry_field]
        recent_s = open_s[open_s > fit.end_s - PARAMETERS.history_s]
        onsets_s = [
            *wet_s[:1],
            *open_s[:1],
            *recent_s[:1],
            *(item.time_s for item in state.baselines),
        ]
        found = filter(None, (baselines.find_baseline(state, fit, int(s)) for s in set(onsets_s)))
        return {
            item.time_s: item
            for item in sorted(found, key=lambda item: item.time_s)
            if item.time_s <= fit.edges_s[first]
            and baselines.count_dry_seconds(fit, item.time_s, self._geometry.own)
            < PARAMETERS.history_s
        }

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
        if fit.get_peak_wetness(first) <= baselines.MAX_WETNESS:
            self._retract_changes(fit, baseline, first)
        limits = np.full(len(self._cells.points), NO_LIMIT_CPS, np.float32)
        shares = compute_shares(
            self._geometry,
            self._cells,
            list_high_slots(
                self._state, (baseline.time_s - PARAMETERS.history_s, int(fit.edges_s[first]))
            ),
        )
        self._cells.lower_limits(
            self._marginalize(self._compare(fit, baseline, first)), limits, shares
        )
        return limits

    def _compare(self, fit: Fit, baseline: Baseline, first: int) -> baselines.Comparison:
        """Compare without the unexplained rises, if no obstruction may still stand under one.

        A rise hides no source, so an exclusion that ascribes all of it to a source is valid.
        """
        changes = self._state.changes
        others = baselines.omit_unexplained_rises(changes)
        comparison = baselines.compare_baseline(others, fit, baseline, first)
        is_low = _find_obstructed(comparison)
        max_variance = HIDING_VARIANCE_RATIO * self._cells.target_cps**2
        kept = {
            key: change
            for key, change in changes.items()
            if key in others or (change.variance[is_low] > max_variance).any()
        }
        if len(kept) == len(others):
            return comparison
        return baselines.compare_baseline(kept, fit, baseline, first)

    def _marginalize(self, comparison: baselines.Comparison) -> Marginal:
        steps, variances = comparison.steps, comparison.variances + comparison.change_variances
        # An obstructed detector excludes nothing, even if no change has been accepted for it.
        weights = 1 / (
            variances + _find_obstructed(comparison) * OBSTRUCTED_VARIANCE_RATIO * steps**2
        )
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
