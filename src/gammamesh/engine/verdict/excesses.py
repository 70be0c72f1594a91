"""Withholds `clear` where the counts favor a source, although no threshold has been crossed.

An exclusion is final, and assumes a source in the open. But a container hides a part of the
background as it arrives, and rain's errors may have hidden more at the moment of the exclusion.
A cell that cannot verify an onset may also pass for blind. So each would-be `clear` is checked
against the newest evidence, with a second sequential test of any source of half the target or more.
"""

import math
from collections.abc import Callable

import numpy as np

from gammamesh.engine.arrays import Flags, Floats, Indexes, Point, Span
from gammamesh.engine.background import baselines, smoother
from gammamesh.engine.background.changes import ChangeKind
from gammamesh.engine.background.field import FieldModel
from gammamesh.engine.background.history import Fit
from gammamesh.engine.background.long_term_baseline import RECENT_COUNT, LongTermBaseline
from gammamesh.engine.detection.contrast import Marginal
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import Baseline, EngineState
from gammamesh.engine.verdict.cell_classes import CellClasses
from gammamesh.engine.verdict.coverage import CellTable
from gammamesh.engine.verdict.unverified import (
    ITEM_REACH,
    MAX_ITEM_COUNT,
    build_item,
    find_accepted,
)
from gammamesh.model.decision import Cause, UnverifiedItem

UPPER_NATS, LOWER_NATS = 7.0, 2.0
"""[tuned] The log likelihood ratios at which an excess begins and ends (journal/containers.md)."""

OPEN_NATS = 4.5
"""[tuned] In rain, an unverified cell above this does not pass for blind."""

EXCLUDED_NATS = 3.0
"""[tuned] How much more a cell needs once it has excluded the target in the open."""

NOTICEABLE_SIGMAS = 3.0
"""A weaker source begins no excess or suspicion, so only this one is tested in a blind cell."""

MEASURED_FRACTION = 0.75
"""Of the window: the readings that a cell's nearest detector needs to end an excess."""

LOCATION_ERROR = 0.65
"""[spec] In spacings: how far a source may be from the position of its excess or suspicion."""

EXCESS_PERIOD_S = 128
"""While `clear` stands, the test runs at each multiple of this, so a restart does not shift it."""


def _add_excesses(
    geometry: Geometry,
    items: list[UnverifiedItem],
    points: Floats,
    nats: Floats,
    onsets_s: Indexes,
    is_unverified: Flags,
) -> list[UnverifiedItem]:
    """Return `items`, and a new one for each peak of `nats` [cells] outside them.

    `onsets_s` [cells] is the start of each cell's excess, and `is_unverified` marks open cells.
    """
    radius_m, kept = ITEM_REACH * geometry.spacing_m, list(items)
    nats = nats - EXCLUDED_NATS * ~is_unverified
    for item in items:
        nats[np.hypot(*(points - (item.x_m, item.y_m)).T) <= radius_m] = -math.inf
    while nats.max() > UPPER_NATS and len(kept) < MAX_ITEM_COUNT:
        cell = int(nats.argmax())
        x_m, y_m = points[cell]
        kept.append(build_item((x_m, y_m), radius_m, int(onsets_s[cell]), Cause.POSSIBLE_SOURCE))
        nats[np.hypot(*(points - points[cell]).T) <= radius_m] = -math.inf
    return kept


class ExcessTest:
    """`has_open_excess`: in the newest test, in rain, an unverified cell reached OPEN_NATS."""

    def __init__(
        self,
        geometry: Geometry,
        field: FieldModel,
        cells: CellTable,
        state: EngineState,
        long_term: LongTermBaseline,
    ) -> None:
        self._geometry, self._field, self._cells, self._state = geometry, field, cells, state
        self._long_term, self._excess_due_s = long_term, 0
        self._was_excluded = self.has_open_excess = False

    def update(self, fit: Fit, classes: CellClasses, *, is_excluded: bool) -> None:
        """Begin and end excesses: in dry weather, and in rain before and during each `clear`."""
        memory = self._state.site_memory
        is_new_clear, self._was_excluded = is_excluded and not self._was_excluded, is_excluded
        is_needed = is_excluded or memory.excess_items or fit.get_wetness() <= baselines.MAX_WETNESS
        if is_new_clear or (is_needed and fit.end_s >= self._excess_due_s):
            self._excess_due_s = (fit.end_s // EXCESS_PERIOD_S + 1) * EXCESS_PERIOD_S
            self.has_open_excess = False
            memory.excess_items = [
                item
                for item in memory.excess_items
                if not self.excludes_source(fit, (item.x_m, item.y_m), (item.since_s, item.since_s))
                or not self._is_measured(fit, item)
            ]
            self._test_cells(fit, classes)
        self._test_ended_sources(fit)

    def _test_cells(self, fit: Fit, classes: CellClasses) -> None:
        """Begin an excess at each peak above the baseline of a shower or of an open onset."""
        state, table, memory = self._state, self._cells, self._state.site_memory
        count = int(state.edges_s[1:].searchsorted(fit.end_s - PARAMETERS.slow_deadline_s))
        is_open = (state.limits[:count] > table.target_cps) & (classes.predicted > 0)
        open_s = state.edges_s[:count][is_open.any(axis=1)]
        nats, times_s = self.compare_cells(
            fit, open_s, table.measure_excesses, PARAMETERS.history_s
        )
        if not len(times_s):
            return
        is_unverified = is_open.sum(axis=0) > 0
        points = np.array([(cell.x_m, cell.y_m) for cell in state.open_cells])
        is_unverified[table.find_cells(points.reshape(-1, 2))] = True
        if fit.get_wetness() > baselines.MAX_WETNESS:
            self.has_open_excess = bool((nats[:, is_unverified] > OPEN_NATS).any())
        memory.excess_items = _add_excesses(
            self._geometry,
            memory.excess_items,
            table.points,
            nats.max(axis=0),
            times_s[nats.argmax(axis=0)],
            is_unverified,
        )

    def compare_cells(
        self, fit: Fit, open_s: Indexes, measure: Callable[[Marginal], Floats], max_dry_s: float
    ) -> tuple[Floats, Indexes]:
        """Return the `measure` [baselines, cells] of the newest counts, and the baselines' times.

        The arguments select those as in `_find_fresh_baselines`. Water and accepted cells get -inf.
        """
        state, table = self._state, self._cells
        first = fit.find_bin(fit.end_s - baselines.MIN_WINDOW_S)
        by_time = self._find_fresh_baselines(fit, open_s, first, max_dry_s)
        marginals = (
            baselines.compare_baseline(state.changes, fit, item, first).marginalize(self._field)
            for item in by_time.values()
        )
        nats = np.array(list(map(measure, marginals))).reshape(-1, len(table.points))
        times_s, acceptances = np.array([*by_time], np.int64), state.acceptances.values()
        nats[find_accepted(self._geometry, acceptances, table.points, times_s[:, None])] = -np.inf
        nats[:, ~table.is_land] = -np.inf
        return nats, times_s

    def shows_excess(self, fit: Fit, point: Point, onset: Span) -> bool:
        """Return whether the counts since `onset` favor a source at `point` over the baseline."""
        marginal = self._compare_baseline(fit, point, onset)
        return marginal is not None and self._has_excess(marginal, point)

    def excludes_source(self, fit: Fit, point: Point, onset: Span) -> bool:
        """Return whether dry counts since `onset` exclude the target at `point` and show no excess.

        Rain and drift raise the variance, which moves any log likelihood ratio toward 0. So a
        ratio below LOWER_NATS alone is no evidence against a source. Once drift has taken this
        comparison's information, only the long-term one can give that evidence.
        """
        table = self._cells
        if (marginal := self._compare_baseline(fit, point, onset)) is None:
            return True
        first = fit.find_bin(fit.end_s - baselines.MIN_WINDOW_S)
        if fit.get_peak_wetness(first) > PARAMETERS.dry_field or self._has_excess(marginal, point):
            return False
        limits, cell = np.zeros(len(table.points), np.float32), table.find_cells(np.array([point]))
        limits[cell] = np.inf
        table.lower_limits(marginal, limits, np.ones(len(limits)))
        if limits.max() <= table.target_cps:
            return True
        return bool(self.find_refuted_cells(onset[1], NOTICEABLE_SIGMAS)[cell[0]])

    def find_refuted_cells(self, onset_s: int, min_sigmas: float = 0.0) -> Flags:
        """Return the cells whose recent long-term comparisons are all against a source.

        They must follow `onset_s`. That source has the target strength, or `min_sigmas` standard
        errors if that is more.
        """
        residuals, table = self._long_term.recent, self._cells
        usable_count = sum(item.is_dry and item.first_s >= onset_s for item in residuals)
        is_refuted = np.full(len(table.points), usable_count == RECENT_COUNT)
        for residual in residuals if is_refuted.any() else ():
            marginal = residual.build_contrast(self._field, residual.steps).marginalize_roughest()
            is_refuted &= table.measure_target_nats(marginal, min_sigmas) < -LOWER_NATS
            is_refuted &= table.measure_excesses(marginal) < LOWER_NATS
            is_refuted &= (residual.reading_counts[table.slots[:, :2]] > 0).any(axis=1)
        return is_refuted

    def _compare_baseline(self, fit: Fit, point: Point, onset: Span) -> Marginal | None:
        """Return the rise since the baseline of `onset`: None without one, or if it is accepted.

        A disturbance that may itself be a source at `point` explains nothing.
        """
        state, points = self._state, np.array([point])
        baseline = baselines.find_baseline(state, fit, onset[0])
        if (
            baseline is None
            or find_accepted(self._geometry, state.acceptances.values(), points, onset[0])[0]
        ):
            return None
        first = max(baselines.find_best_window(fit), int(fit.edges_s.searchsorted(onset[1])))
        changes = baselines.omit_unexplained_rises(state.changes)
        comparison = baselines.compare_baseline(
            changes, fit, baseline, min(first, len(fit.outputs) - 1)
        )
        return comparison.marginalize(self._field)

    def _has_excess(self, marginal: Marginal, point: Point) -> bool:
        nats = self._cells.measure_excesses(marginal)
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
        """Return whether the nearest detector is read, or the others exclude half the target."""
        point = item.x_m, item.y_m
        cell = self._cells.find_cells(np.array([point]))[0]
        first = fit.find_bin(fit.end_s - baselines.MIN_WINDOW_S)
        exposure_s = fit.sums[1, first:, self._cells.nearest_slots[cell]].sum()
        if exposure_s > MEASURED_FRACTION * min(baselines.MIN_WINDOW_S, fit.end_s - fit.edges_s[0]):
            return True
        marginal = self._compare_baseline(fit, point, (item.since_s, item.since_s))
        return marginal is not None and bool(
            self._cells.measure_excesses(marginal)[cell] < -PARAMETERS.exclusion_nats
        )

    def _find_fresh_baselines(
        self, fit: Fit, open_s: Indexes, first: int, max_dry_s: float
    ) -> dict[int, Baseline]:
        """Return by time the baselines of rain and of the open onsets `open_s`, before bin `first`.

        One with `max_dry_s` of dry counts since is omitted, because it then gains only drift.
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
            and baselines.count_dry_seconds(fit, item.time_s, self._geometry.own) < max_dry_s
        }
