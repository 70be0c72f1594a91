"""The chain of evidence behind `clear`: an onset stays open until each cell excludes it."""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine import smoother
from gammamesh.engine.arrays import Flags, Floats, Indexes
from gammamesh.engine.changes import ChangeKind, find_bins
from gammamesh.engine.contrast import Contrast
from gammamesh.engine.coverage import CellClass, CellTable, Coverage, predict_weights
from gammamesh.engine.field import FieldModel
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import FINE_PAGE_COUNT, Fit, History
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.readings import PAGE_S
from gammamesh.engine.state import EngineState, OpenCell, TrackState
from gammamesh.model.decision import Cause, UnverifiedItem

MAX_LOST_FRACTION = 0.2
RECLASSIFY_RATIO = 1.06
SILENCE_S = 18
MAX_ITEM_COUNT = 4
ITEM_REACH = 1.5
"""In spacings: the least radius of an acceptance, and half of the largest of an item."""

_PASSING_CAUSES = Cause.RAIN, Cause.OUTAGE
"""These usually end by themselves, so their cells go to the operator only after `max_open_s`."""

_CHANGE_CAUSES = {
    ChangeKind.SOURCE: Cause.STRONG_NEIGHBOR,
    ChangeKind.OBSTRUCTION: Cause.OBSTRUCTION,
    ChangeKind.DISTURBANCE: Cause.OBSTRUCTION,
}


class Assessment(NamedTuple):
    """`limit_cps` is the weakest strength excluded for all onsets that are due, if there is one."""

    covered_fraction: float = 0.0
    slow_fraction: float = 0.0
    blind_fraction: float = 1.0
    is_excluded: bool = False
    is_coverage_lost: bool = False
    is_half_silent: bool = False
    limit_cps: float | None = None
    cause: Cause = Cause.STARTUP
    items: tuple[UnverifiedItem, ...] = ()


class Verifier:
    """`silent` marks the own slots without a recent reading."""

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
        self._weights = np.zeros((4, geometry.slot_count))
        self._classes = np.zeros(len(cells.points), np.uint8)
        self._deadlines_s = np.full(len(cells.points), np.inf)
        self._coverage = Assessment(is_coverage_lost=True)
        self._coverage_cell = 0
        self.silent = np.zeros(geometry.slot_count, bool)
        if state.limits.shape[1] != len(cells.points) or state.bounds_m != geometry.bounds_m:
            worst = state.limits.max(axis=1, initial=0, keepdims=True)
            state.limits, state.bounds_m = (
                worst.repeat(len(cells.points), axis=1),
                geometry.bounds_m,
            )
            state.open_cells = [
                cell
                for cell in state.open_cells
                if geometry.get_distance_outside_m((cell.x_m, cell.y_m)) <= 0
            ]

    def build_coverage(self) -> Coverage:
        return self._cells.build_coverage(self._weights[:2])

    def copy_classes(self, other: "Verifier") -> None:
        self._classes, self._coverage = other._classes, other._coverage

    def skip_blind_cells(self) -> None:
        """Start the chain of the blind cells now, because new detectors have just calibrated."""
        self._state.limits[:, self._classes == CellClass.BLIND] = 0

    def has_overdue_onsets(self) -> bool:
        state = self._state
        is_due = self._deadlines_s < state.time_s - state.edges_s[:-1, None]
        return bool((is_due & (state.limits > self._cells.target_cps)).any())

    def classify_cells(self, fit: Fit) -> Assessment:
        """Class the cells by the detectors that are live now. The result excludes nothing."""
        geometry, state, end_s = self._geometry, self._state, fit.end_s
        raw = self._history.store.read(end_s - SILENCE_S + 1, end_s, end_s)
        is_live = (raw.max(axis=0) >= 0) | (end_s - SILENCE_S < state.raw_first_s)
        self.silent = geometry.own & ~is_live
        recent = find_bins(fit.edges_s, (end_s - 2 * PAGE_S, end_s))
        delivery = fit.sums[1, recent].sum(axis=0) / (end_s - fit.edges_s[recent.start])
        levels_cps = fit.states[-1, smoother.REFERENCE]
        usable = is_live * (levels_cps > 0) * np.minimum(delivery / 0.8, 1) * geometry.active
        for slot, quarantine in state.quarantines.items():
            usable[slot] *= quarantine.end_s < end_s
        rates_cps, _, backgrounds_cps, _ = fit.predict_rates()
        if not levels_cps.all():  # the plan counts on a detector that has never worked, too
            typical_cps = max(np.median(levels_cps / geometry.efficiency), 1) * geometry.efficiency
            backgrounds_cps = np.where(levels_cps > 0, backgrounds_cps, typical_cps)
            levels_cps = np.where(levels_cps > 0, levels_cps, typical_cps)
        model = levels_cps, float(self._history.get_variances()[0]), fit.get_wetness()
        weights = np.vstack(
            [
                predict_weights(fit.dispersion * rates_cps, *model) * usable,
                predict_weights(fit.dispersion * backgrounds_cps, *model) * geometry.own,
            ]
        )
        if (np.abs(weights - self._weights) > (RECLASSIFY_RATIO - 1) * self._weights).any():
            self._weights = weights
            self._reclassify()
        return self._coverage._replace(is_half_silent=2 * self.silent.sum() >= geometry.own.sum())

    def assess(self, fit: Fit) -> Assessment:
        """Test the open onsets of `fit`, which ends with a page, and return what is still due."""
        state, target_cps, end_s = self._state, self._cells.target_cps, fit.end_s
        assessment = self.classify_cells(fit)
        # The verdict stands until the next page ends.
        ages_s = end_s + PAGE_S - state.edges_s[:-1]
        is_urgent = self._find_urgent_bins(fit)
        ages_s[is_urgent] = np.maximum(ages_s[is_urgent], PARAMETERS.covered_deadline_s + 1)
        is_ripe = ages_s > PARAMETERS.covered_deadline_s - PAGE_S * (fit.get_wetness() > 0.01)
        is_open = (state.limits > target_cps) & (self._classes > 0)
        for index in np.flatnonzero(is_ripe[:-1] & is_open[:-1].any(axis=1)).tolist():
            # What has been open for long gains little from one more page.
            period = 1 + min(int(ages_s[index]) // 300, 15)
            if end_s // PAGE_S % period == 0 or np.isinf(state.limits[index, is_open[index]]).any():
                contrast = Contrast(self._field, fit, index, is_inside=True)
                self._cells.lower_limits(contrast.marginalize_roughest(), state.limits[index])
        indexes = np.flatnonzero(is_ripe & is_open.any(axis=1))
        limits = state.limits[indexes]
        is_due = (limits > target_cps) & (self._deadlines_s < ages_s[indexes, None])
        open_cells, worst = [], (0.0, 0, 0)
        if is_due.any():
            is_due &= ~self._find_accepted(self._cells.points, state.edges_s[indexes, None])
            limits = np.where(is_due, limits, 0)
            row, cell = divmod(int(limits.argmax()), limits.shape[1])
            worst = float(limits[row, cell]), int(indexes[row]), cell
            is_due[end_s - state.edges_s[indexes + 1] <= PARAMETERS.slow_deadline_s] = False
            is_first = is_due & (is_due.cumsum(axis=0) == 1)
            for row in (
                np.flatnonzero(is_first.any(axis=1)).tolist()
                if state.changes or state.quarantines
                else ()
            ):
                open_cells += self._describe_cells(
                    fit, indexes[row], np.flatnonzero(is_first[row]), _PASSING_CAUSES
                )
        standing = self._list_standing_cells()
        items = standing + open_cells
        if any(
            not track.is_withdrawn
            and (track.published or track.reported or track.state is TrackState.ENDED)
            for track in state.tracks
        ):
            items = [cell for cell in items if cell.cause is not Cause.STRONG_NEIGHBOR]
        limit_cps, cause = max(worst[0], target_cps), Cause.STARTUP
        if assessment.is_half_silent:
            cause = Cause.OUTAGE
        elif assessment.is_coverage_lost:
            cause = self._describe_cells(
                fit, len(fit.outputs) - 1, np.array([self._coverage_cell])
            )[0].cause
        elif worst[0] and (state.has_verified or state.changes):
            cause = self._describe_cells(fit, worst[1], np.array([worst[2]]))[0].cause
        elif standing:
            cause = standing[0].cause
        limit_cps = max([limit_cps, *(cell.limit_cps for cell in standing)])
        is_lost = assessment.is_coverage_lost or assessment.is_half_silent
        is_excluded = limit_cps <= target_cps and not is_lost
        state.has_verified |= is_excluded
        return assessment._replace(
            is_excluded=is_excluded,
            limit_cps=limit_cps if math.isfinite(limit_cps) and not is_lost else None,
            cause=cause,
            items=self._group_cells(items),
        )

    def advance_verified_time(self, fit: Fit, min_age_s: int = PARAMETERS.history_s) -> None:
        """Commit the oldest bins that are verified, or never will be."""
        state, count = self._state, 0
        while count < len(state.limits) - (FINE_PAGE_COUNT if min_age_s else 1):
            first_s, end_s = state.edges_s[count : count + 2].tolist()
            if end_s > fit.end_s - min_age_s:
                break
            exposures_s = state.sums[1, count:, self._geometry.own].mean(axis=0)
            if (
                exposures_s[0] < 0.5 * (end_s - first_s)
                and fit.end_s - end_s < PARAMETERS.backfill_s
            ):
                break
            cells = np.flatnonzero(
                (state.limits[count] > self._cells.target_cps) & (self._classes > 0)
            )
            if len(cells) or self._coverage.is_coverage_lost:
                if exposures_s[1:].sum() < PARAMETERS.max_open_s:
                    break
                known = {(cell.x_m, cell.y_m, cell.change_id): cell for cell in state.open_cells}
                known |= {
                    (c.x_m, c.y_m, c.change_id): c for c in self._describe_cells(fit, count, cells)
                }
                state.open_cells = list(known.values())
            count += 1
        if count:
            self._history.commit_bins(fit, count)

    def _reclassify(self) -> None:
        cells = self._cells
        self._classes = classes = cells.classify(self._weights[:2])
        deadlines_s = [np.inf, PARAMETERS.slow_deadline_s, PARAMETERS.covered_deadline_s]
        self._deadlines_s = np.array(deadlines_s)[classes]
        is_planned = cells.find_detectable(self._weights[2])
        is_blind = classes == CellClass.BLIND
        is_lost = is_planned & (classes != CellClass.COVERED)
        self._coverage_cell = int((2 * is_lost + (is_blind & cells.is_land)).argmax())
        blind, slow, covered = (np.bincount(classes, minlength=3) / len(classes)).tolist()
        is_coverage_lost = (
            (is_planned & is_blind).any()
            or is_lost.sum() > MAX_LOST_FRACTION * is_planned.sum()
            or 2 * is_blind[cells.is_land].sum() >= cells.is_land.sum()
        )
        self._coverage = Assessment(covered, slow, blind, is_coverage_lost=bool(is_coverage_lost))

    def _find_urgent_bins(self, fit: Fit) -> Flags:
        """Return the bins that covered cells must exclude at once, because something happened."""
        state = self._state
        exposures_s = state.sums[1] @ self._geometry.own / max(self._geometry.own.sum(), 1)
        is_urgent: Flags = 2 * exposures_s < np.diff(state.edges_s)
        is_urgent[:1] |= not state.has_verified
        for change in state.changes.values():
            if change.end is not None and change.kind is ChangeKind.SOURCE:
                is_urgent[find_bins(state.edges_s, change.end)] |= (
                    self._geometry.get_distance_outside_m(change.point) < 0
                )
        return is_urgent

    def _find_accepted(self, points: Floats, onsets_s: int | Indexes) -> Flags:
        is_accepted = np.zeros(np.broadcast_shapes(len(points), np.shape(onsets_s)), bool)
        for item in self._state.acceptances.values():
            radius_m = max(item.radius_m, ITEM_REACH * self._geometry.spacing_m)
            is_inside = np.hypot(*(points - (item.x_m, item.y_m)).T) <= radius_m
            is_accepted |= is_inside & (onsets_s <= item.time_s) & (not item.is_revoked)
        return is_accepted

    def _list_standing_cells(self) -> list[OpenCell]:
        """Return the cells behind the verified time that are neither accepted nor uncovered."""
        state = self._state
        if not state.open_cells:
            return []
        standing = {-1} | {key for key, change in state.changes.items() if change.end is None}
        cells = state.open_cells = [cell for cell in state.open_cells if cell.change_id in standing]
        points = np.array([(cell.x_m, cell.y_m) for cell in cells]).reshape(-1, 2)
        is_accepted = self._find_accepted(points, np.array([cell.onset_s for cell in cells]))
        return [cells[index] for index in np.flatnonzero(~is_accepted)]

    def _describe_cells(
        self, fit: Fit, index: int, cells: Indexes, ignored: tuple[Cause, ...] = ()
    ) -> list[OpenCell]:
        """Name what takes most of each cell's information about an onset in bin `index`."""
        state, table = self._state, self._cells
        first_s, end_s = fit.edges_s[index : index + 2].tolist()
        slots, shares = table.slots[cells], table.responses[cells] ** 2
        shares /= shares.sum(axis=1, keepdims=True) + 1e-300
        is_masked = np.zeros(self._geometry.slot_count)
        is_masked[[slot for slot, q in state.quarantines.items() if q.end_s > first_s]] = 1
        near = find_bins(fit.edges_s, (first_s - 1, end_s + 2 * PAGE_S))
        is_missing = (
            2 * fit.sums[1, near].sum(axis=0) < fit.edges_s[near.stop] - fit.edges_s[near.start]
        )
        is_wet = fit.weathers[index:, smoother.PEAK].max() > PARAMETERS.dry_field
        # Each cause's loss is the share of the information that it removes.
        causes = [
            (Cause.RAIN if is_wet else Cause.POSSIBLE_SOURCE, -1),
            (Cause.DETECTOR, -1),
            (Cause.OUTAGE, -1),
        ]
        losses = [
            np.full(len(is_masked), 0.3 if is_wet else 0.01),
            is_masked,
            (is_missing | self.silent)
            * (1 - is_masked)
            * (0.25 if is_wet and not self.silent.any() else 1),
        ]
        for key, change in state.changes.items():
            is_near = any(
                span
                and span[0] <= end_s + PARAMETERS.slow_deadline_s
                and first_s <= span[1] + PAGE_S
                for span in (change.start, change.end)
            )
            if is_near or change.end is None:
                variances = change.variance * (1 if is_near else 1e-3)
                causes.append((_CHANGE_CAUSES[change.kind], key if change.end is None else -1))
                losses.append(variances / (variances + 0.1 * table.target_cps**2))
        choices = (np.array(losses)[:, slots] * shares).sum(axis=2).argmax(axis=0).tolist()
        limits = (
            state.limits[index, cells].tolist()
            if index < len(state.limits)
            else [math.inf] * len(cells)
        )
        return [
            OpenCell(x_m, y_m, first_s, min(limit, 1e9), *causes[choice])
            for (x_m, y_m), limit, choice in zip(
                table.points[cells].tolist(), limits, choices, strict=True
            )
            if causes[choice][0] not in ignored
        ]

    def _group_cells(self, cells: list[OpenCell]) -> tuple[UnverifiedItem, ...]:
        """Cover `cells` with circles, oldest first. More follow as these are resolved."""
        cells = sorted(cells, key=lambda cell: (cell.onset_s, -cell.limit_cps))
        points = np.array([(cell.x_m, cell.y_m) for cell in cells]).reshape(-1, 2)
        is_left, items = np.ones(len(cells), bool), list[UnverifiedItem]()
        while is_left.any() and len(items) < MAX_ITEM_COUNT:
            first = int(is_left.argmax())
            reach_m = 2 * ITEM_REACH * self._geometry.spacing_m
            is_member = is_left & (np.hypot(*(points - points[first]).T) <= reach_m)
            x_m, y_m = center = points[is_member].mean(axis=0)
            radius_m = np.hypot(*(points[is_member] - center).T).max() + self._geometry.cell_m
            items.append(
                UnverifiedItem(
                    x_m=round(float(x_m), 1),
                    y_m=round(float(y_m), 1),
                    radius_m=round(float(radius_m), 1),
                    since_s=cells[first].onset_s,
                    cause=cells[first].cause,
                )
            )
            is_left &= ~is_member
        return tuple(items)
